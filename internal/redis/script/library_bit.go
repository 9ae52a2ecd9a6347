package script

import (
	"fmt"
	"math/bits"
)

func listBitFunctions() library {
	return library{
		"tobit":   func(c call) int { return c.returnBits(c.checkBits(1)) },
		"bnot":    func(c call) int { return c.returnBits(^c.checkBits(1)) },
		"bswap":   func(c call) int { return c.returnBits(bits.ReverseBytes32(c.checkBits(1))) },
		"band":    newBitReduction(func(left, right uint32) uint32 { return left & right }),
		"bor":     newBitReduction(func(left, right uint32) uint32 { return left | right }),
		"bxor":    newBitReduction(func(left, right uint32) uint32 { return left ^ right }),
		"lshift":  newBitShift(func(value uint32, count int) uint32 { return value << count }),
		"rshift":  newBitShift(func(value uint32, count int) uint32 { return value >> count }),
		"arshift": newBitShift(func(value uint32, count int) uint32 { return uint32(int32(value) >> count) }),
		"rol":     newBitShift(bits.RotateLeft32),
		"ror":     newBitShift(func(value uint32, count int) uint32 { return bits.RotateLeft32(value, -count) }),
		"tohex":   runToHex,
	}
}

// checkBits returns an argument modulo 2³². The sum rounds it to an integer in the low bits of the mantissa.
func (c call) checkBits(index int) uint32 {
	return uint32(encodeFloat(c.checkNumber(index)+0x1.8p52, 8))
}

func (c call) returnBits(value uint32) int { return c.returnInteger(int(int32(value))) }

func newBitReduction(combine func(left, right uint32) uint32) func(call) int {
	return func(c call) int {
		result := c.checkBits(1)
		for index := 2; index <= c.argumentCount(); index++ {
			result = combine(result, c.checkBits(index))
		}
		return c.returnBits(result)
	}
}

func newBitShift(shift func(value uint32, count int) uint32) func(call) int {
	return func(c call) int { return c.returnBits(shift(c.checkBits(1), int(c.checkBits(2)%32))) }
}

func runToHex(c call) int {
	value, digitCount, format := c.checkBits(1), 8, "%08x"
	if c.argumentCount() > 1 {
		digitCount = int(int32(c.checkBits(2)))
	}
	if digitCount < 0 {
		digitCount, format = -digitCount, "%08X"
	}
	c.chargeSteps(numberTextSteps)
	return c.returnString(fmt.Sprintf(format, value)[max(8-digitCount, 0):])
}
