package command

import (
	"math"
	"math/big"
	"regexp"
	"strings"

	"sunkv/internal/redis/spec"
)

func addIntegers(value, increment int64) (int64, error) {
	if increment > 0 && value > math.MaxInt64-increment || increment < 0 && value < math.MinInt64-increment {
		return 0, errOverflow
	}
	return value + increment, nil
}

// Floats have the precision and range of the x87 long double, as in Valkey on x86-64. Software arithmetic gives the
// same result on every replica's processor.
const (
	floatMantissaBits = 64
	floatMaxExponent  = 16384
	floatMinExponent  = -16444
	floatDecimals     = 17
	maxFloatBytes     = 5120
)

const errFloatOverflow = spec.Error("ERR increment would produce NaN or Infinity")

var floatPattern = regexp.MustCompile(`^[+-]?((\d+\.?\d*|\.\d+)([eE][+-]?\d{1,4})?|inf|Inf)$`)

// parseFloat also charges for formatting a sum with the value, whose cost grows with its exponent.
func (e *execution) parseFloat(text []byte) (value *big.Float, ok bool) {
	e.charge(min(len(text), maxFloatBytes) * floatDigitChargeBytes)
	if len(text) >= maxFloatBytes || !floatPattern.Match(text) {
		return nil, false
	}
	value, _, err := big.ParseFloat(string(text), 10, floatMantissaBits, big.ToNearestEven)
	if err != nil {
		return nil, false
	}
	exponent := value.MantExp(nil)
	e.charge(max(exponent, -exponent) * floatDigitChargeBytes)
	return value, floatMinExponent <= exponent && exponent <= floatMaxExponent
}

// addFloats returns the text of the sum.
func addFloats(value, increment *big.Float) ([]byte, error) {
	if value.IsInf() || increment.IsInf() {
		return nil, errFloatOverflow
	}
	sum := new(big.Float).SetPrec(floatMantissaBits).Add(value, increment)
	if sum.MantExp(nil) > floatMaxExponent {
		return nil, errFloatOverflow
	}
	text := strings.TrimSuffix(strings.TrimRight(sum.Text('f', floatDecimals), "0"), ".")
	if text == "-0" {
		text = "0"
	}
	return []byte(text), nil
}
