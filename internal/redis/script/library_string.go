package script

import (
	"slices"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

func listStringFunctions() library {
	return library{
		"byte": runByte, "char": runChar, "rep": runRepeat, "format": runFormat,
		"find": runFind, "match": runMatch, "gmatch": runGlobalMatch, "gfind": runGlobalMatch, "gsub": runSubstitute,
		"len": func(c call) int { return c.returnInteger(len(c.checkString(1))) },
		"sub": func(c call) int {
			return c.returnString(sliceString(c.checkString(1), c.checkInteger(2), c.checkOptionalInteger(3, -1)))
		},
		"lower":   newTransformation(func(data []byte) { changeCase(data, 'A', 'a') }),
		"upper":   newTransformation(func(data []byte) { changeCase(data, 'a', 'A') }),
		"reverse": newTransformation(slices.Reverse[[]byte]),
	}
}

// resolveIndex converts an index that counts from the end of text, if it is negative, to one that counts from 1.
func resolveIndex(text string, index int) int {
	if index < 0 {
		return max(len(text)+index+1, 0)
	}
	return index
}

func sliceString(text string, first, last int) string {
	first, last = max(resolveIndex(text, first), 1), min(resolveIndex(text, last), len(text))
	if first > last {
		return ""
	}
	return text[first-1 : last]
}

// changeCase maps the alphabet that starts at from to the one that starts at to.
func changeCase(data []byte, from, to byte) {
	for index, character := range data {
		if character-from <= 'z'-'a' {
			data[index] = character - from + to
		}
	}
}

func newTransformation(transform func(data []byte)) func(call) int {
	return func(c call) int {
		output := textBuffer{call: c}
		output.appendText(c.checkString(1))
		c.chargeScan(len(output.data))
		transform(output.data)
		return output.returnText()
	}
}

func runByte(c call) int {
	text, first := c.checkString(1), c.checkOptionalInteger(2, 1)
	text = sliceString(text, first, c.checkOptionalInteger(3, first))
	if len(text) > maxResultCount {
		c.raisef("stack overflow (string slice too long)")
	}
	c.chargeSteps(len(text))
	for index := range len(text) {
		c.thread.Push(smallIntegers[text[index]])
	}
	return len(text)
}

func runChar(c call) int {
	output := textBuffer{call: c}
	for index := 1; index <= c.argumentCount(); index++ {
		code := c.checkInteger(index)
		c.checkArgument(code == int(byte(code)), index, "invalid value")
		output.appendBytes(byte(code))
	}
	return output.returnText()
}

func runRepeat(c call) int {
	text, count := c.checkString(1), min(max(c.checkInteger(2), 0), MaxMemoryBytes)
	c.chargeMemory(len(text) * count)
	return c.returnValues(lua.LString(strings.Repeat(text, count)))
}
