// Package portablemath computes elementary functions with the same result on every processor and version of Go.
//
// Package math does not: it has assembly for some processors, and the compiler fuses its multiplications and additions on
// others. This package sums series in the exactly specified arithmetic of big.Float, and calls package math only for the
// special cases that it documents.
package portablemath

import (
	"math"
	"math/big"
)

// linearLimit is the magnitude below which sinh(x) and tanh(x) round to x.
const linearLimit = 0x1p-30

func isSpecial(x float64) bool { return x == 0 || math.IsInf(x, 0) || math.IsNaN(x) }

// Exp returns e to the power of x.
func Exp(x float64) float64 {
	if isSpecial(x) {
		return math.Exp(x)
	}
	return roundToFloat64(computeExp(newFloat(x)))
}

// Log returns the natural logarithm of x.
func Log(x float64) float64 {
	if isSpecial(x) || x < 0 {
		return math.Log(x)
	}
	return roundToFloat64(computeLog(x))
}

// Log10 returns the decimal logarithm of x.
func Log10(x float64) float64 {
	if isSpecial(x) || x < 0 {
		return math.Log(x)
	}
	return roundToFloat64(divide(computeLog(x), getLog10()))
}

// FindExactPow returns Pow(base, exponent) if that needs no series.
func FindExactPow(base, exponent float64) (power float64, found bool) {
	const maxExactInteger = 1 << 53
	switch isInteger := exponent == math.Trunc(exponent); {
	case base == 0 && math.Abs(exponent) >= maxExactInteger:
		return math.Pow(0, exponent), true
	case isSpecial(base) || isSpecial(exponent) || base == 1 || base < 0 && !isInteger:
		return math.Pow(base, exponent), true
	case exponent == 2:
		return base * base, true
	case exponent == 0.5:
		return math.Sqrt(base), true
	case base == 2 && isInteger && math.Abs(exponent) < maxExactInteger:
		return math.Ldexp(1, int(exponent)), true
	case !isInteger || exponent < 0 || exponent > 53 || base != math.Trunc(base):
		return 0, false
	}
	power = 1
	for range int(exponent) {
		power *= base
	}
	return power, math.Abs(power) < maxExactInteger
}

// Pow returns base to the power of exponent.
func Pow(base, exponent float64) float64 {
	power, found := FindExactPow(base, exponent)
	if found {
		return power
	}
	if exponent > 0 && exponent <= 64 && exponent == math.Trunc(exponent) {
		// Such a power can be exactly between two results, where a series would round either way.
		product := one
		for range int(exponent) {
			product = multiply(product, newFloat(base))
		}
		return roundToFloat64(product)
	}
	power = roundToFloat64(computeExp(multiply(computeLog(math.Abs(base)), newFloat(exponent))))
	if base < 0 && math.Mod(exponent, 2) != 0 {
		return -power
	}
	return power
}

// Sin returns the sine of x radians.
func Sin(x float64) float64 {
	if isSpecial(x) {
		return math.Sin(x)
	}
	return roundToFloat64(computeSin(x, 0))
}

// Cos returns the cosine of x radians.
func Cos(x float64) float64 {
	if isSpecial(x) {
		return math.Cos(x)
	}
	return roundToFloat64(computeSin(x, 1))
}

// Tan returns the tangent of x radians.
func Tan(x float64) float64 {
	if isSpecial(x) {
		return math.Tan(x)
	}
	return roundToFloat64(divide(computeSin(x, 0), computeSin(x, 1)))
}

// computeComplement returns the square root of 1 - x².
func computeComplement(x float64) *big.Float {
	return computeRoot(subtract(one, multiply(newFloat(x), newFloat(x))))
}

// Asin returns the arcsine of x.
func Asin(x float64) float64 {
	if isSpecial(x) || math.Abs(x) > 1 {
		return math.Asin(x)
	}
	return roundToFloat64(computeAngle(newFloat(x), computeComplement(x)))
}

// Acos returns the arccosine of x.
func Acos(x float64) float64 {
	if math.IsNaN(x) || math.Abs(x) > 1 {
		return math.NaN()
	}
	return roundToFloat64(computeAngle(computeComplement(x), newFloat(x)))
}

// Atan returns the arctangent of x.
func Atan(x float64) float64 { return Atan2(x, 1) }

// Atan2 returns the angle of the point (x, y).
func Atan2(y, x float64) float64 {
	if isSpecial(x) || isSpecial(y) {
		return math.Atan2(y, x)
	}
	return roundToFloat64(computeAngle(newFloat(y), newFloat(x)))
}

func computeHyperbolic(x float64) (sinh, cosh *big.Float) {
	power := computeExp(newFloat(x))
	inverse := divide(one, power)
	return scale(subtract(power, inverse), -1), scale(add(power, inverse), -1)
}

// Sinh returns the hyperbolic sine of x.
func Sinh(x float64) float64 {
	if isSpecial(x) || math.Abs(x) < linearLimit {
		return x
	}
	sinh, _ := computeHyperbolic(x)
	return roundToFloat64(sinh)
}

// Cosh returns the hyperbolic cosine of x.
func Cosh(x float64) float64 {
	if isSpecial(x) {
		return math.Cosh(x)
	}
	_, cosh := computeHyperbolic(x)
	return roundToFloat64(cosh)
}

// Tanh returns the hyperbolic tangent of x.
func Tanh(x float64) float64 {
	if math.Abs(x) < linearLimit {
		return x
	}
	if isSpecial(x) {
		return math.Tanh(x)
	}
	return roundToFloat64(divide(computeHyperbolic(x)))
}
