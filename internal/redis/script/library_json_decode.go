package script

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	lua "github.com/yuin/gopher-lua"
)

// jsonDecoder accepts what cjson does, which includes hexadecimal numbers and strings that are not UTF-8.
type jsonDecoder struct {
	call
	text string
	// The current token is text[start:end]. kind is its character if it is punctuation, and value is set if it is a scalar.
	start, end int
	kind       byte
	value      lua.LValue
}

const tokenEnd, tokenString, tokenNumber, tokenBoolean, tokenNull, tokenInvalid = 'e', 's', 'd', 'b', 'n', '?'

var jsonTokenNames = map[byte]string{
	'{': "T_OBJ_BEGIN", '}': "T_OBJ_END", '[': "T_ARR_BEGIN", ']': "T_ARR_END", ':': "T_COLON", ',': "T_COMMA",
	tokenEnd: "T_END", tokenString: "T_STRING", tokenNumber: "T_NUMBER", tokenBoolean: "T_BOOLEAN", tokenNull: "T_NULL",
}

func runJSONDecode(c call) int {
	c.checkArgument(c.argumentCount() == 1, 1, "expected 1 argument")
	d := jsonDecoder{call: c, text: c.checkString(1)}
	c.chargeScan(len(d.text))
	d.readToken()
	value := d.decodeValue(0)
	d.expectToken(tokenEnd, "the end")
	return c.returnValues(value)
}

// expectToken passes the current token, which must be of the given kind.
func (d *jsonDecoder) expectToken(kind byte, description string) {
	if d.kind != kind {
		found := jsonTokenNames[d.kind]
		if d.kind == tokenInvalid {
			found = d.value.String()
		}
		d.raisef("Expected %s but found %s at character %d", description, found, d.start+1)
	}
	d.readToken()
}

// decodeValue passes the value that starts at the current token.
func (d *jsonDecoder) decodeValue(depth int) lua.LValue {
	value := d.value
	switch d.kind {
	case '{', '[':
		if depth == d.json.maxDecodeDepth {
			d.raisef("Found too many nested data structures (%d) at character %d", depth+1, d.end)
		}
		return d.decodeTable(depth + 1)
	case tokenNumber, tokenBoolean, tokenNull:
		d.readToken()
	default:
		d.expectToken(tokenString, "value")
	}
	return value
}

func (d *jsonDecoder) decodeTable(depth int) lua.LValue {
	table, closing, description := d.newTable(0), byte(']'), "comma or array end"
	if d.kind == '{' {
		closing, description = '}', "comma or object end"
	}
	d.readToken()
	for index := 1; d.kind != closing; index++ {
		if index > 1 {
			d.expectToken(',', description)
		}
		if closing == ']' {
			d.setElement(table, index, d.decodeValue(depth))
			continue
		}
		key := d.value
		d.expectToken(tokenString, "object key string")
		d.expectToken(':', "colon")
		d.setEntry(table, key, d.decodeValue(depth))
	}
	d.readToken()
	return table
}

func (d *jsonDecoder) setToken(kind byte, length int, value lua.LValue) {
	d.kind, d.end, d.value = kind, d.start+length, value
}

func (d *jsonDecoder) setInvalidToken(index int, description string) {
	d.kind, d.start, d.value = tokenInvalid, index, lua.LString(description)
}

func (d *jsonDecoder) readToken() {
	d.chargeSteps(libraryCallSteps)
	for d.start = d.end; d.start < len(d.text); d.start++ {
		switch character := d.text[d.start]; character {
		case ' ', '\t', '\n', '\r':
			continue
		case '{', '}', '[', ']', ':', ',':
			d.setToken(character, 1, nil)
		case '"':
			d.readString()
		default:
			d.readWord()
		}
		return
	}
	d.setToken(tokenEnd, 0, nil)
}

func isWordCharacter(character byte) bool {
	return isDigit(character) || character|('a'-'A')-'a' <= 'z'-'a' || character == '+' || character == '-' || character == '.'
}

func (d *jsonDecoder) readWord() {
	end := d.start
	for end < len(d.text) && isWordCharacter(d.text[end]) {
		end++
	}
	switch word := d.text[d.start:end]; word {
	case "true", "false":
		d.setToken(tokenBoolean, len(word), lua.LBool(word == "true"))
	case "null":
		d.setToken(tokenNull, len(word), jsonNull)
	default:
		if number, isValid := d.parseCharged(word); isValid && word[0] != '.' {
			d.setToken(tokenNumber, len(word), newNumber(number))
		} else if strings.HasPrefix(word, "-") {
			d.setInvalidToken(d.start, "invalid number")
		} else {
			d.setInvalidToken(d.start, "invalid token")
		}
	}
}

func (d *jsonDecoder) readString() {
	output, copiedEnd := textBuffer{call: d.call}, d.start+1
	index := copiedEnd
	for index < len(d.text) && d.text[index] != '"' && d.text[index] != 0 {
		if d.text[index] != '\\' {
			index++
			continue
		}
		character, length := decodeJSONEscape(d.text[index:])
		if length == 0 {
			d.setInvalidToken(index, "invalid escape code")
			if strings.HasPrefix(d.text[index:], `\u`) {
				d.setInvalidToken(index, "invalid unicode escape code")
			}
			return
		}
		output.appendText(d.text[copiedEnd:index])
		output.appendText(string(character))
		index += length
		copiedEnd = index
	}
	if !strings.HasPrefix(d.text[index:], `"`) {
		d.setInvalidToken(index, "unexpected end of string")
		return
	}
	text := d.text[copiedEnd:index]
	if output.data != nil {
		output.appendText(text)
		text = string(output.data)
	}
	d.setToken(tokenString, index+1-d.start, lua.LString(text))
}

// decodeJSONEscape decodes the escape at the start of text. length is 0 if that is invalid.
func decodeJSONEscape(text string) (character rune, length int) {
	if len(text) > 1 {
		if index := strings.IndexByte(`"\/bfnrt`, text[1]); index >= 0 {
			return rune("\"\\/\b\f\n\r\t"[index]), 2
		}
	}
	if character, length = decodeCodeUnit(text); !utf16.IsSurrogate(character) {
		return character, length
	}
	second, _ := decodeCodeUnit(text[length:])
	if character = utf16.DecodeRune(character, second); character == utf8.RuneError {
		return 0, 0
	}
	return character, 2 * length
}

func decodeCodeUnit(text string) (unit rune, length int) {
	if length = len(`\u0000`); len(text) >= length && strings.HasPrefix(text, `\u`) {
		if value, err := strconv.ParseUint(text[2:length], 16, 16); err == nil {
			return rune(value), length
		}
	}
	return 0, 0
}
