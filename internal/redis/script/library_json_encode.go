package script

import (
	"fmt"
	"math"

	lua "github.com/yuin/gopher-lua"
)

// jsonSettings holds the options of cjson. They last for one run.
type jsonSettings struct {
	precision, maxEncodeDepth, maxDecodeDepth int
	// An array is too sparse if its highest index exceeds both sparseSafeLength and sparseRatio times its entries.
	sparseRatio, sparseSafeLength int
	convertsSparse                bool
}

var defaultJSONSettings = jsonSettings{precision: numberPrecision, maxEncodeDepth: maxNestingDepth, maxDecodeDepth: maxNestingDepth, sparseRatio: 2, sparseSafeLength: 10}

// jsonEscapes is empty for a byte that stands for itself.
var jsonEscapes = func() [256]string {
	escapes := [256]string{'"': `\"`, '\\': `\\`, '/': `\/`, '\b': `\b`, '\f': `\f`, '\n': `\n`, '\r': `\r`, '\t': `\t`, 0x7f: `\u007f`}
	for character := range ' ' {
		if escapes[character] == "" {
			escapes[character] = fmt.Sprintf(`\u%04x`, character)
		}
	}
	return escapes
}()

func listJSONFunctions() library {
	return library{
		"encode": runJSONEncode, "decode": runJSONDecode,
		"encode_number_precision": func(c call) int { return c.updateSetting(1, &c.json.precision, 1, numberPrecision) },
		"encode_max_depth":        func(c call) int { return c.updateSetting(1, &c.json.maxEncodeDepth, 1, maxNestingDepth) },
		"decode_max_depth":        func(c call) int { return c.updateSetting(1, &c.json.maxDecodeDepth, 1, maxNestingDepth) },
		"encode_sparse_array": func(c call) int {
			c.thread.SetTop(3)
			if c.getArgument(1) != lua.LNil {
				c.json.convertsSparse = c.getArgument(1) == lua.LTrue || c.getArgument(1) == lua.LString("on")
			}
			return c.returnValues(lua.LBool(c.json.convertsSparse)) +
				c.updateSetting(2, &c.json.sparseRatio, 0, math.MaxInt32) + c.updateSetting(3, &c.json.sparseSafeLength, 0, math.MaxInt32)
		},
	}
}

// updateSetting stores the argument at index unless it is nil, and returns the setting to the script.
func (c call) updateSetting(index int, setting *int, lowest, highest int) int {
	value := c.checkOptionalInteger(index, *setting)
	if value < lowest || value > highest {
		c.checkArgument(false, index, fmt.Sprintf("expected integer between %d and %d", lowest, highest))
	}
	*setting = value
	return c.returnInteger(value)
}

func runJSONEncode(c call) int {
	c.checkArgument(c.argumentCount() == 1, 1, "expected 1 argument")
	output := textBuffer{call: c}
	output.appendJSON(c.getArgument(1), 0)
	return output.returnText()
}

func (b *textBuffer) appendJSON(value lua.LValue, depth int) {
	switch value := value.(type) {
	case *lua.LNilType, *lua.LUserData:
		b.appendText("null")
	case lua.LBool:
		b.appendText(value.String())
	case lua.LNumber:
		b.appendText(b.formatJSONNumber(float64(value)))
	case lua.LString:
		b.appendJSONString(string(value))
	case *lua.LTable:
		b.appendJSONTable(value, depth+1)
	default:
		b.raisef("Cannot serialise %s: type not supported", value.Type())
	}
}

func (c call) formatJSONNumber(number float64) string {
	if math.IsInf(number, 0) || math.IsNaN(number) {
		c.raisef("Cannot serialise number: must not be NaN or Inf")
	}
	return c.formatNumber(number, 'g', c.json.precision)
}

func (b *textBuffer) appendJSONString(text string) {
	b.chargeScan(len(text))
	b.appendBytes('"')
	copiedEnd := 0
	for index := range len(text) {
		if escape := jsonEscapes[text[index]]; escape != "" {
			b.appendText(text[copiedEnd:index])
			b.appendText(escape)
			copiedEnd = index + 1
		}
	}
	b.appendText(text[copiedEnd:])
	b.appendBytes('"')
}

func (b *textBuffer) appendJSONTable(table *lua.LTable, depth int) {
	if depth > b.json.maxEncodeDepth {
		b.raisef("Cannot serialise, excessive nesting (%d)", depth)
	}
	entryCount, maxIndex := b.measureIndexes(table)
	isSparse := b.json.sparseRatio > 0 && maxIndex > max(entryCount*b.json.sparseRatio, b.json.sparseSafeLength)
	if isSparse && !b.json.convertsSparse {
		b.raisef("Cannot serialise table: excessively sparse array")
	}
	if maxIndex <= 0 || isSparse {
		b.appendJSONObject(table, depth)
		return
	}
	separator := byte('[')
	for index := range maxIndex {
		b.appendBytes(separator)
		b.appendJSON(getElement(table, index+1), depth)
		separator = ','
	}
	b.appendBytes(']')
}

func (b *textBuffer) appendJSONObject(table *lua.LTable, depth int) {
	b.appendBytes('{')
	start := len(b.data)
	b.visitEntries(table, func(key, value lua.LValue) {
		if len(b.data) > start {
			b.appendBytes(',')
		}
		switch key := key.(type) {
		case lua.LNumber:
			b.appendJSONString(b.formatJSONNumber(float64(key)))
		case lua.LString:
			b.appendJSONString(string(key))
		default:
			b.raisef("Cannot serialise %s: table key must be a number or string", key.Type())
		}
		b.appendBytes(':')
		b.appendJSON(value, depth)
	})
	b.appendBytes('}')
}
