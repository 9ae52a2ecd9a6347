package script

import (
	"errors"
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const (
	maxExactInteger = 1 << 53
	// numberPrecision is the number of significant digits in Lua's conversion to a string.
	numberPrecision = 14
	spaceCharacters = " \t\n\v\f\r"
	// canonicalNaNBits replaces the sign and payload of any NaN, which depend on the processor. It is 0/0 on x86.
	canonicalNaNBits, canonicalNaNBits32 = 0xfff8 << 48, 0xffc0 << 16
)

// smallIntegers saves an allocation for each of its values.
var smallIntegers = func() (values [1024]lua.LValue) {
	for index := range values {
		values[index] = lua.LNumber(index)
	}
	return values
}()

func newNumber(number float64) lua.LValue {
	if number >= 1 && number < float64(len(smallIntegers)) && float64(int(number)) == number {
		return smallIntegers[int(number)]
	}
	return lua.LNumber(number)
}

// truncateNumber converts as x86 does. In Go, the result for a number out of range depends on the processor.
func truncateNumber(number float64) int64 {
	if number >= math.MinInt64 && number < -math.MinInt64 {
		return int64(number)
	}
	return math.MinInt64
}

// truncateToUnsigned is truncateNumber for the range of both int64 and uint64.
func truncateToUnsigned(number float64) uint64 {
	if number >= 1<<63 {
		return uint64(truncateNumber(number-(1<<63))) ^ 1<<63
	}
	return uint64(truncateNumber(number))
}

// encodeFloat returns the bits of number as a float of byteCount bytes, which is 4 or 8.
func encodeFloat(number float64, byteCount int) uint64 {
	const float32Overflow = 0x1.ffffffp127
	switch {
	case byteCount == 8 && math.IsNaN(number):
		return canonicalNaNBits
	case byteCount == 8:
		return math.Float64bits(number)
	case math.IsNaN(number):
		return canonicalNaNBits32
	case math.Abs(number) >= float32Overflow:
		number = math.Copysign(math.Inf(1), number)
	}
	return uint64(math.Float32bits(float32(number)))
}

func decodeFloat(bits uint64, byteCount int) float64 {
	if byteCount == 8 {
		return math.Float64frombits(bits)
	}
	return float64(math.Float32frombits(uint32(bits)))
}

// formatNumber is C's conversion with a verb of 'e', 'f' or 'g'.
func (r *run) formatNumber(number float64, verb byte, precision int) string {
	r.chargeSteps(numberTextSteps)
	switch magnitude := math.Abs(number); {
	case math.IsNaN(number):
		return "-nan"
	case math.IsInf(number, 1):
		return "inf"
	case math.IsInf(number, -1):
		return "-inf"
	case verb == 'g' && precision >= numberPrecision && magnitude >= 1 && magnitude < 1e14 && number == math.Trunc(number):
		return strconv.FormatInt(int64(number), 10)
	case verb == 'f' || precision > numberPrecision:
		_, exponent := math.Frexp(number)
		r.chargeSteps(precision + 2*max(exponent, -exponent))
	}
	return strconv.FormatFloat(number, verb, precision, 64)
}

// parseNumber accepts what C's strtod does, between optional spaces.
func parseNumber(text string) (number float64, isValid bool) {
	text = strings.Trim(text, spaceCharacters)
	if integer, err := strconv.Atoi(text); err == nil && integer != 0 {
		return float64(integer), true
	}
	if len(text) == len("-nan") && (text[0] == '-' || text[0] == '+') && strings.EqualFold(text[1:], "nan") {
		return math.NaN(), true
	}
	if strings.ContainsAny(text, "xX") && !strings.ContainsAny(text, "pP") {
		text += "p0"
	}
	number, err := strconv.ParseFloat(text, 64)
	return number, (err == nil || errors.Is(err, strconv.ErrRange)) && !strings.Contains(text, "_")
}

func (r *run) parseCharged(text string) (number float64, isValid bool) {
	r.chargeSteps(numberTextSteps + len(text))
	if number, isValid = parseNumber(text); isValid {
		r.chargeSteps(countSlowParseSteps(text, number))
	}
	return number, isValid
}

// countSlowParseSteps returns the cost of long arithmetic in parsing text, whose value is number.
func countSlowParseSteps(text string, number float64) int {
	const maxFastDigitCount = 19
	if magnitude := math.Abs(number); magnitude > 1e30 || magnitude < 1e-30 && len(text) > len("0.00") {
		return longNumberSteps
	} else if len(text) > maxFastDigitCount {
		return numberTextSteps * len(text)
	}
	return 0
}

func (r *run) convertToNumber(value lua.LValue) (number float64, isValid bool) {
	switch value := value.(type) {
	case lua.LNumber:
		return float64(value), true
	case lua.LString:
		return r.parseCharged(string(value))
	}
	return 0, false
}

func (r *run) convertToString(value lua.LValue) (text string, isValid bool) {
	switch value := value.(type) {
	case lua.LString:
		return string(value), true
	case lua.LNumber:
		return r.formatNumber(float64(value), 'g', numberPrecision), true
	}
	return "", false
}
