package portablemath

import (
	"math/big"
	"sync"
)

// workingBits is the precision of intermediate results. reductionBits suffices to divide any float64 by 2π.
const workingBits, reductionBits = 128, 1280

// The arithmetic functions round to the higher precision of their operands.

func newFloat(x float64) *big.Float       { return big.NewFloat(x).SetPrec(workingBits) }
func add(x, y *big.Float) *big.Float      { return new(big.Float).Add(x, y) }
func subtract(x, y *big.Float) *big.Float { return new(big.Float).Sub(x, y) }
func multiply(x, y *big.Float) *big.Float { return new(big.Float).Mul(x, y) }
func divide(x, y *big.Float) *big.Float   { return new(big.Float).Quo(x, y) }
func negate(x *big.Float) *big.Float      { return new(big.Float).Neg(x) }

func scale(x *big.Float, exponent int) *big.Float { return new(big.Float).SetMantExp(x, exponent) }

func roundToFloat64(x *big.Float) float64 {
	rounded, _ := x.Float64()
	return rounded
}

// computeRoot uses the integer square root, because the rounding of big.Float.Sqrt is not specified.
func computeRoot(x *big.Float) *big.Float {
	shift := workingBits - x.MantExp(nil)/2
	integer, _ := scale(x, 2*shift).Int(nil)
	return scale(newFloat(0).SetInt(integer.Sqrt(integer)), -shift)
}

var (
	one      = newFloat(1)
	getLog2  = sync.OnceValue(func() *big.Float { return scale(sumOddPowers(divide(one, newFloat(3)), false), 1) })
	getLog10 = sync.OnceValue(func() *big.Float { return computeLog(10) })
	// getPi uses Machin's formula.
	getPi = sync.OnceValue(func() *big.Float {
		invert := func(x float64) *big.Float { return divide(one, newFloat(x).SetPrec(reductionBits)) }
		return subtract(scale(sumOddPowers(invert(5), true), 4), scale(sumOddPowers(invert(239), true), 2))
	})
)

func isNegligible(term, sum *big.Float) bool {
	return term.Sign() == 0 || term.MantExp(nil) < sum.MantExp(nil)-int(sum.Prec())
}

// sumOddPowers returns atan(x) if isAlternating is set, and otherwise atanh(x). |x| must be well below 1.
func sumOddPowers(x *big.Float, isAlternating bool) *big.Float {
	factor := multiply(x, x)
	if isAlternating {
		factor = negate(factor)
	}
	sum, power := x, x
	for divisor := 3.0; !isNegligible(power, sum); divisor += 2 {
		power = multiply(power, factor)
		sum = add(sum, divide(power, big.NewFloat(divisor)))
	}
	return sum
}

// sumTaylorSeries returns the sum over k of first * factor^k / (1 + k*stride)!, for a stride of 1 or 2.
func sumTaylorSeries(first, factor *big.Float, stride int) *big.Float {
	sum, term := first, first
	for order := 1 + stride; !isNegligible(term, sum); order += stride {
		divisor := order
		if stride == 2 {
			divisor *= order - 1
		}
		term = divide(multiply(term, factor), big.NewFloat(float64(divisor)))
		sum = add(sum, term)
	}
	return sum
}

// computeExp limits x to a range beyond which any result overflows or underflows a float64.
func computeExp(x *big.Float) *big.Float {
	const maxExponentBits = 11
	if x.MantExp(nil) > maxExponentBits {
		x = newFloat(float64(x.Sign() << maxExponentBits))
	}
	exponent, _ := divide(x, getLog2()).Int64()
	remainder := subtract(x, multiply(newFloat(float64(exponent)), getLog2()))
	return scale(add(one, sumTaylorSeries(remainder, remainder, 1)), int(exponent))
}

// computeLog takes a finite, positive x.
func computeLog(x float64) *big.Float {
	mantissa := newFloat(0)
	exponent := newFloat(x).MantExp(mantissa)
	if roundToFloat64(mantissa) < 0.7 {
		mantissa, exponent = scale(mantissa, 1), exponent-1
	}
	series := sumOddPowers(divide(subtract(mantissa, one), add(mantissa, one)), false)
	return add(scale(series, 1), multiply(newFloat(float64(exponent)), getLog2()))
}

// computeSin returns sin(x + quarterTurns*π/2) for a finite x.
func computeSin(x, quarterTurns float64) *big.Float {
	angle := add(newFloat(x), multiply(getPi(), newFloat(quarterTurns/2)))
	halfTurns, _ := add(divide(angle, getPi()), newFloat(float64(angle.Sign())/2)).Int(nil)
	angle = subtract(angle, multiply(getPi(), new(big.Float).SetInt(halfTurns))).SetPrec(workingBits)
	if halfTurns.Bit(0) == 1 {
		angle = negate(angle)
	}
	return sumTaylorSeries(angle, negate(multiply(angle, angle)), 2)
}

// computeAngle returns atan2(y, x) for finite coordinates that are not both zero.
func computeAngle(y, x *big.Float) *big.Float {
	const halvingCount = 4
	if x.Sign() < 0 {
		if y.Signbit() {
			return subtract(negate(getPi()), computeAngle(y, negate(x)))
		}
		return subtract(getPi(), computeAngle(y, negate(x)))
	}
	for range halvingCount {
		x = add(x, computeRoot(add(multiply(x, x), multiply(y, y))))
	}
	return scale(sumOddPowers(divide(y, x), true), halvingCount)
}
