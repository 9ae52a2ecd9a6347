package script

import (
	"cmp"
	"math"
	"strconv"
	"strings"
)

const formatFlags = "-+ #0"

// conversion is one directive of string.format. precision is -1 if it has none.
type conversion struct {
	flags            string
	width, precision int
	verb             byte
}

var quotedStringEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// cutDigits parses up to maxCount digits at the start of text.
func cutDigits(text string, maxCount int) (value int, rest string) {
	for ; maxCount > 0 && text != "" && isDigit(text[0]); maxCount-- {
		value, text = 10*value+int(text[0]-'0'), text[1:]
	}
	return value, text
}

func runFormat(c call) int {
	format, output := c.checkString(1), textBuffer{call: c}
	for index := 2; ; {
		literal, rest, found := strings.Cut(format, "%")
		output.appendText(literal)
		if !found {
			return output.returnText()
		}
		if format, found = strings.CutPrefix(rest, "%"); found {
			output.appendText("%")
			continue
		}
		c.checkArgument(index <= c.argumentCount(), index, "no value")
		c.chargeSteps(numberTextSteps)
		var directive conversion
		directive, format = c.cutConversion(format)
		output.appendText(c.formatArgument(directive, index))
		index++
	}
}

func (c call) cutConversion(format string) (directive conversion, rest string) {
	rest = strings.TrimLeft(format, formatFlags)
	if directive.flags = format[:len(format)-len(rest)]; len(directive.flags) > len(formatFlags) {
		c.chargeScan(len(directive.flags))
		c.raisef("invalid format (repeated flags)")
	}
	directive.width, rest = cutDigits(rest, 2)
	if directive.precision = -1; strings.HasPrefix(rest, ".") {
		directive.precision, rest = cutDigits(rest[1:], 2)
	}
	if rest == "" {
		c.raisef("invalid option '%%' to 'format'")
	}
	if directive.verb = rest[0]; isDigit(directive.verb) {
		c.raisef("invalid format (width or precision too long)")
	}
	return directive, rest[1:]
}

func (c call) formatArgument(directive conversion, index int) string {
	switch directive.verb {
	case 'c':
		return directive.padText("", strings.TrimPrefix(string([]byte{byte(c.checkInteger(index))}), "\x00"), false)
	case 'd', 'i':
		return directive.padInteger(directive.cutSign(strconv.FormatInt(truncateNumber(c.checkNumber(index)), 10)))
	case 'o':
		return directive.formatUnsigned(c.checkNumber(index), 8, "")
	case 'u':
		return directive.formatUnsigned(c.checkNumber(index), 10, "")
	case 'x':
		return directive.formatUnsigned(c.checkNumber(index), 16, "0x")
	case 'e', 'f', 'g':
		return c.formatFloat(directive, c.checkNumber(index))
	case 'X', 'E', 'G':
		directive.verb += 'a' - 'A'
		return strings.ToUpper(c.formatArgument(directive, index))
	case 'q':
		c.chargeMemory(8 * len(c.checkString(index)))
		return `"` + quotedStringEscaper.Replace(c.checkString(index)) + `"`
	case 's':
		// Lua passes only a short string to C, where it ends at a zero byte.
		const minVerbatimBytes = 100
		text := c.checkString(index)
		if directive.precision >= 0 {
			text = text[:min(directive.precision, len(text))]
		}
		if len(text) < minVerbatimBytes {
			text, _, _ = strings.Cut(text, "\x00")
		}
		return directive.padText("", text, false)
	}
	c.raisef("invalid option '%%%s' to 'format'", []byte{directive.verb})
	return ""
}

func (d conversion) hasFlag(flag byte) bool { return strings.IndexByte(d.flags, flag) >= 0 }

func (d conversion) cutSign(number string) (sign, digits string) {
	switch {
	case number[0] == '-':
		return "-", number[1:]
	case d.hasFlag('+'):
		return "+", number
	case d.hasFlag(' '):
		return " ", number
	}
	return "", number
}

func (d conversion) padText(prefix, text string, allowsZeros bool) string {
	count := max(d.width-len(prefix)-len(text), 0)
	switch {
	case d.hasFlag('-'):
		return prefix + text + strings.Repeat(" ", count)
	case d.hasFlag('0') && allowsZeros:
		return prefix + strings.Repeat("0", count) + text
	}
	return strings.Repeat(" ", count) + prefix + text
}

func (d conversion) padInteger(prefix, digits string) string {
	if d.precision == 0 && digits == "0" {
		digits = ""
	}
	return d.padText(prefix, strings.Repeat("0", max(d.precision-len(digits), 0))+digits, d.precision < 0)
}

func (d conversion) formatUnsigned(number float64, base int, prefix string) string {
	digits := strconv.FormatUint(truncateToUnsigned(number), base)
	if base == 8 && d.hasFlag('#') {
		digits = "0" + strings.TrimPrefix(digits, "0")
		d.precision = cmp.Or(d.precision, 1)
	} else if !d.hasFlag('#') || digits == "0" {
		prefix = ""
	}
	return d.padInteger(prefix, digits)
}

func (r *run) formatFloat(d conversion, number float64) string {
	if d.precision < 0 {
		d.precision = 6
	} else if d.verb == 'g' {
		d.precision = max(d.precision, 1)
	}
	sign, digits := d.cutSign(r.formatNumber(number, d.verb, d.precision))
	isFinite := !math.IsInf(number, 0) && !math.IsNaN(number)
	if isFinite && d.hasFlag('#') {
		mantissa, _, _ := strings.Cut(digits, "e")
		whole, fraction, _ := strings.Cut(mantissa, ".")
		if d.verb == 'g' {
			fraction += strings.Repeat("0", max(d.precision-max(len(strings.TrimLeft(whole+fraction, "0")), 1), 0))
		}
		digits = whole + "." + fraction + digits[len(mantissa):]
	}
	return d.padText(sign, digits, isFinite)
}
