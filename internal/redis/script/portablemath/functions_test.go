package portablemath

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFunctionsAreCloseToThoseOfPackageMath(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	arguments := []float64{0, math.Copysign(0, -1), 1, -1, 0.5, 2, -3, 1e-300, -1e300, 1e22, math.Inf(1), math.Inf(-1), math.NaN()}
	for range 40 {
		arguments = append(arguments, math.Ldexp(random.NormFloat64(), random.IntN(12)-6))
	}
	expectClose := func(name string, actual, expected float64, operands ...float64) {
		if actual != expected && !(math.IsNaN(actual) && math.IsNaN(expected)) && !(math.Abs(actual/expected-1) < 1e-12) {
			t.Errorf("%s%v is %v, expected %v", name, operands, actual, expected)
		}
	}
	for _, x := range arguments {
		for name, pair := range map[string][2]func(float64) float64{
			"Exp": {Exp, math.Exp}, "Log": {Log, math.Log}, "Log10": {Log10, math.Log10}, "Sin": {Sin, math.Sin}, "Cos": {Cos, math.Cos}, "Tan": {Tan, math.Tan},
			"Asin": {Asin, math.Asin}, "Acos": {Acos, math.Acos}, "Atan": {Atan, math.Atan}, "Sinh": {Sinh, math.Sinh}, "Cosh": {Cosh, math.Cosh}, "Tanh": {Tanh, math.Tanh},
		} {
			expectClose(name, pair[0](x), pair[1](x), x)
		}
		for _, y := range arguments {
			expectClose("Pow", Pow(x, y), math.Pow(x, y), x, y)
			if x/y != 0 { // math.Atan2 loses the sign of a quotient that underflows.
				expectClose("Atan2", Atan2(x, y), math.Atan2(x, y), x, y)
			}
		}
	}
}

func TestPowersOfTenAreExact(t *testing.T) {
	for exponent := -22; exponent <= 22; exponent++ {
		if power := Pow(10, float64(exponent)); power != math.Pow10(exponent) || Log10(power) != float64(exponent) {
			t.Errorf("10^%d is %v, whose Log10 is %v", exponent, power, Log10(power))
		}
	}
}
