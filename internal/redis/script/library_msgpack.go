package script

import (
	"math"

	lua "github.com/yuin/gopher-lua"
)

// maxPackedDepth is the nesting from which cmsgpack encodes a table as nil.
const maxPackedDepth = 16

// The type bytes of MessagePack. Those of longer variants follow the ones with a size in their name.
const (
	packedFixMap, packedFixArray, packedFixString = 0x80, 0x90, 0xa0
	packedNil, packedFalse, packedTrue            = 0xc0, 0xc2, 0xc3
	packedFloat32, packedFloat64                  = 0xca, 0xcb
	packedUint8, packedInt8                       = 0xcc, 0xd0
	packedString8, packedArray16, packedMap16     = 0xd9, 0xdc, 0xde
	packedNegativeFixInt                          = 0xe0
)

func listMessagePackFunctions() library {
	return library{
		"pack":         runPack,
		"unpack":       func(c call) int { return c.unpackValues(0, 0) },
		"unpack_one":   func(c call) int { return c.unpackValues(1, c.checkOptionalInteger(2, 0)) },
		"unpack_limit": func(c call) int { return c.unpackValues(c.checkInteger(2), c.checkOptionalInteger(3, 0)) },
	}
}

func runPack(c call) int {
	c.checkArgument(c.argumentCount() > 0, 0, "MessagePack pack needs input.")
	output := textBuffer{call: c}
	for index := range c.argumentCount() {
		output.packValue(c.getArgument(index+1), 0)
	}
	return output.returnText()
}

func (b *textBuffer) packValue(value lua.LValue, depth int) {
	switch value := value.(type) {
	case lua.LBool:
		if value {
			b.appendBytes(packedTrue)
		} else {
			b.appendBytes(packedFalse)
		}
	case lua.LNumber:
		b.packNumber(float64(value))
	case lua.LString:
		b.packUnsigned(uint64(len(value)), packedFixString, 32, packedString8, 1)
		b.appendText(string(value))
	case *lua.LTable:
		b.packTable(value, depth)
	default:
		b.appendBytes(packedNil)
	}
}

// packUnsigned adds a value below fixedLimit to fixedType. Otherwise it uses the shortest variant from firstType, which has byteCount bytes.
func (b *textBuffer) packUnsigned(value uint64, fixedType byte, fixedLimit uint64, firstType byte, byteCount int) {
	if value < fixedLimit {
		b.appendBytes(fixedType + byte(value))
		return
	}
	for value>>(8*byteCount) != 0 {
		firstType, byteCount = firstType+1, 2*byteCount
	}
	b.packBits(firstType, value, byteCount)
}

func (b *textBuffer) packBits(typeByte byte, bits uint64, byteCount int) {
	b.appendBytes(typeByte)
	b.appendInteger(bits, byteCount, true)
}

func (b *textBuffer) packNumber(number float64) {
	switch integer := truncateNumber(number); {
	case float64(integer) != number && decodeFloat(encodeFloat(number, 4), 4) == number:
		b.packBits(packedFloat32, encodeFloat(number, 4), 4)
	case float64(integer) != number:
		b.packBits(packedFloat64, encodeFloat(number, 8), 8)
	case integer >= 0:
		b.packUnsigned(uint64(integer), 0, packedFixMap, packedUint8, 1)
	case integer >= -32:
		b.appendBytes(byte(integer))
	default:
		typeByte, byteCount := byte(packedInt8), 1
		for integer>>(8*byteCount-1) != -1 {
			typeByte, byteCount = typeByte+1, 2*byteCount
		}
		b.packBits(typeByte, uint64(integer), byteCount)
	}
}

func (b *textBuffer) packTable(table *lua.LTable, depth int) {
	if depth == maxPackedDepth {
		b.appendBytes(packedNil)
		return
	}
	entryCount, maxIndex := b.measureIndexes(table)
	if entryCount == maxIndex {
		b.packUnsigned(uint64(entryCount), packedFixArray, 16, packedArray16, 2)
		for index := range entryCount {
			b.packValue(getElement(table, index+1), depth+1)
		}
		return
	}
	b.packUnsigned(uint64(entryCount), packedFixMap, 16, packedMap16, 2)
	b.visitEntries(table, func(key, value lua.LValue) {
		b.packValue(key, depth+1)
		b.packValue(value, depth+1)
	})
}

// unpackValues returns all values if maxCount and offset are 0, and otherwise the next offset, or -1, and maxCount values.
func (c call) unpackValues(maxCount, offset int) int {
	data, returnsAll := c.checkString(1), maxCount == 0 && offset == 0
	switch {
	case offset < 0 || maxCount < 0:
		c.raisef("Invalid request to unpack with offset of %d and limit of %d.", offset, maxCount)
	case offset > len(data):
		c.raisef("Start offset %d greater than input length %d.", offset, len(data))
	case returnsAll:
		maxCount = math.MaxInt
	}
	input := unpacker{call: c, rest: data[offset:]}
	var values []lua.LValue
	for input.rest != "" && len(values) < maxCount {
		if values = append(values, input.readValue(0)); len(values) > maxResultCount {
			c.raisef("stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)")
		}
	}
	switch {
	case returnsAll:
		return c.returnValues(values...)
	case input.rest == "":
		return c.returnInteger(-1) + c.returnValues(values...)
	}
	return c.returnInteger(len(data)-len(input.rest)) + c.returnValues(values...)
}

type unpacker struct {
	call
	rest string
}

func (u *unpacker) readBytes(count int) (data string) {
	if count > len(u.rest) {
		u.raisef("Missing bytes in input.")
	}
	data, u.rest = u.rest[:count], u.rest[count:]
	return data
}

func (u *unpacker) readUnsigned(byteCount int) uint64 {
	return decodeUnsigned(u.readBytes(byteCount), true)
}

func (u *unpacker) readValue(depth int) lua.LValue {
	u.chargeSteps(libraryCallSteps)
	if depth > maxNestingDepth {
		u.raisef("stack overflow (too many nested tables)")
	}
	switch first := int(u.readUnsigned(1)); {
	case first < packedFixMap || first >= packedNegativeFixInt:
		return newNumber(float64(int8(first)))
	case first < packedFixArray:
		return u.readMap(first-packedFixMap, depth)
	case first < packedFixString:
		return u.readArray(first-packedFixArray, depth)
	case first < packedNil:
		return lua.LString(u.readBytes(first - packedFixString))
	case first == packedNil:
		return lua.LNil
	case first == packedFalse || first == packedTrue:
		return lua.LBool(first == packedTrue)
	case first == packedFloat32 || first == packedFloat64:
		byteCount := 4 << (first - packedFloat32)
		return lua.LNumber(decodeFloat(u.readUnsigned(byteCount), byteCount))
	case first >= packedUint8 && first < packedInt8:
		return lua.LNumber(u.readUnsigned(1 << (first - packedUint8)))
	case first >= packedInt8 && first < packedInt8+4:
		return lua.LNumber(decodeSigned(u.readBytes(1<<(first-packedInt8)), true))
	case first >= packedMap16:
		return u.readMap(int(u.readUnsigned(2<<(first-packedMap16))), depth)
	case first >= packedArray16:
		return u.readArray(int(u.readUnsigned(2<<(first-packedArray16))), depth)
	case first >= packedString8:
		return lua.LString(u.readBytes(int(u.readUnsigned(1 << (first - packedString8)))))
	}
	u.raisef("Bad data format in input.")
	return nil
}

func (u *unpacker) readArray(count, depth int) lua.LValue {
	table := u.newTable(0)
	for index := range count {
		u.setElement(table, index+1, u.readValue(depth+1))
	}
	return table
}

func (u *unpacker) readMap(count, depth int) lua.LValue {
	table := u.newTable(0)
	for range count {
		u.setChecked(table, u.readValue(depth+1), u.readValue(depth+1))
	}
	return table
}
