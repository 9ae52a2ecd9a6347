package script

import (
	"math"

	"sunkv/internal/redis/script/portablemath"
)

// seriesSteps is for a function of package portablemath.
const seriesSteps = 2000

func listMathFunctions() library {
	const radiansPerDegree = math.Pi / 180
	return library{
		"abs": newUnaryFunction(math.Abs, 0), "ceil": newUnaryFunction(math.Ceil, 0), "floor": newUnaryFunction(math.Floor, 0), "sqrt": newUnaryFunction(math.Sqrt, 0),
		"deg": newUnaryFunction(func(x float64) float64 { return x / radiansPerDegree }, 0),
		"rad": newUnaryFunction(func(x float64) float64 { return x * radiansPerDegree }, 0),
		"exp": newUnaryFunction(portablemath.Exp, seriesSteps), "log": newUnaryFunction(portablemath.Log, seriesSteps), "log10": newUnaryFunction(portablemath.Log10, seriesSteps),
		"sin": newUnaryFunction(portablemath.Sin, seriesSteps), "cos": newUnaryFunction(portablemath.Cos, seriesSteps), "tan": newUnaryFunction(portablemath.Tan, 2*seriesSteps),
		"asin": newUnaryFunction(portablemath.Asin, seriesSteps), "acos": newUnaryFunction(portablemath.Acos, seriesSteps), "atan": newUnaryFunction(portablemath.Atan, seriesSteps),
		"sinh": newUnaryFunction(portablemath.Sinh, seriesSteps), "cosh": newUnaryFunction(portablemath.Cosh, seriesSteps), "tanh": newUnaryFunction(portablemath.Tanh, seriesSteps),
		"fmod": runRemainder, "mod": runRemainder, "random": runRandom,
		"min":   newSelection(func(candidate, best float64) bool { return candidate < best }),
		"max":   newSelection(func(candidate, best float64) bool { return candidate > best }),
		"pow":   func(c call) int { return c.returnNumber(c.computePower(c.checkNumber(1), c.checkNumber(2))) },
		"ldexp": func(c call) int { return c.returnNumber(math.Ldexp(c.checkNumber(1), c.checkInteger(2))) },
		"atan2": func(c call) int {
			c.chargeSteps(seriesSteps)
			return c.returnNumber(portablemath.Atan2(c.checkNumber(1), c.checkNumber(2)))
		},
		"frexp": func(c call) int {
			fraction, exponent := math.Frexp(c.checkNumber(1))
			return c.returnNumber(fraction) + c.returnInteger(exponent)
		},
		"modf": func(c call) int {
			integer, fraction := math.Modf(c.checkNumber(1))
			if math.IsInf(integer, 0) {
				fraction = math.Copysign(0, integer)
			}
			return c.returnNumber(integer) + c.returnNumber(fraction)
		},
		"randomseed": func(c call) int {
			c.randomState = uint64(uint32(c.checkInteger(1)))<<16 | 0x330e
			return 0
		},
	}
}

func newUnaryFunction(function func(float64) float64, stepCount int) func(call) int {
	return func(c call) int {
		c.chargeSteps(stepCount)
		return c.returnNumber(function(c.checkNumber(1)))
	}
}

func newSelection(isBetter func(candidate, best float64) bool) func(call) int {
	return func(c call) int {
		best := c.checkNumber(1)
		for index := 2; index <= c.argumentCount(); index++ {
			if candidate := c.checkNumber(index); isBetter(candidate, best) {
				best = candidate
			}
		}
		return c.returnNumber(best)
	}
}

func (r *run) computePower(base, exponent float64) float64 {
	if power, isExact := portablemath.FindExactPow(base, exponent); isExact {
		return power
	}
	r.chargeSteps(2 * seriesSteps)
	return portablemath.Pow(base, exponent)
}

func runRemainder(c call) int {
	dividend, divisor := c.checkNumber(1), c.checkNumber(2)
	_, dividendExponent := math.Frexp(dividend)
	_, divisorExponent := math.Frexp(divisor)
	c.chargeSteps(max(dividendExponent-divisorExponent, 0))
	return c.returnNumber(math.Mod(dividend, divisor))
}

// runRandom uses POSIX's lrand48, so a seed gives the same sequence as in Valkey.
func runRandom(c call) int {
	c.randomState = (c.randomState*0x5deece66d + 0xb) % (1 << 48)
	fraction := float64(c.randomState>>17%math.MaxInt32) / math.MaxInt32
	lowest, count := 1, c.argumentCount()
	switch {
	case count == 0:
		return c.returnNumber(fraction)
	case count == 2:
		lowest = c.checkInteger(1)
	case count > 2:
		c.raisef("wrong number of arguments")
	}
	highest := c.checkInteger(count)
	c.checkArgument(lowest <= highest, count, "interval is empty")
	return c.returnNumber(math.Floor(fraction*float64(highest-lowest+1)) + float64(lowest))
}
