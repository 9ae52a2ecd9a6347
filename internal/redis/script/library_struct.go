package script

import (
	"strings"

	lua "github.com/yuin/gopher-lua"
)

const maxStructIntegerBytes, maxStructAlignment = 32, 8

func listStructFunctions() library {
	return library{"pack": runStructPack, "unpack": runStructUnpack, "size": runStructSize}
}

// structFormat iterates over the fields of the format in a call's first argument. Native sizes and byte order are those of x86-64.
type structFormat struct {
	call
	rest        string
	isBigEndian bool
	alignment   int
	// option and sizeBytes describe the current field.
	option    byte
	sizeBytes int
}

func newStructFormat(c call) structFormat {
	return structFormat{call: c, rest: c.checkString(1), alignment: 1}
}

func (f *structFormat) cutSize(defaultBytes int) (sizeBytes int) {
	if f.rest == "" || !isDigit(f.rest[0]) {
		return defaultBytes
	}
	if sizeBytes, f.rest = cutDigits(f.rest, 11); sizeBytes >= 1<<31 {
		f.raisef("integral size overflow")
	}
	return sizeBytes
}

// advanceField reports whether there is another field.
func (f *structFormat) advanceField() bool {
	for f.rest != "" {
		f.chargeSteps(libraryCallSteps)
		switch f.option, f.rest = f.rest[0], f.rest[1:]; f.option {
		case ' ':
			continue
		case '<', '>':
			f.isBigEndian = f.option == '>'
			continue
		case '!':
			if f.alignment = f.cutSize(maxStructAlignment); f.alignment == 0 || f.alignment&(f.alignment-1) != 0 {
				f.raisef("alignment %d is not a power of 2", f.alignment)
			}
			continue
		case 's':
			f.sizeBytes = 0
		case 'b', 'B', 'x':
			f.sizeBytes = 1
		case 'h', 'H':
			f.sizeBytes = 2
		case 'f':
			f.sizeBytes = 4
		case 'l', 'L', 'T', 'd':
			f.sizeBytes = 8
		case 'c':
			f.sizeBytes = f.cutSize(1)
		case 'i', 'I':
			if f.sizeBytes = f.cutSize(4); f.sizeBytes > maxStructIntegerBytes {
				f.raisef("integral size %d is larger than limit of %d", f.sizeBytes, maxStructIntegerBytes)
			}
		default:
			f.checkArgument(false, 1, "invalid format option '"+string([]byte{f.option})+"'")
		}
		return true
	}
	return false
}

// countPadding returns the number of bytes between offset and the current field.
func (f *structFormat) countPadding(offset int) int {
	if f.sizeBytes == 0 || f.option == 'c' {
		return 0
	}
	alignment := min(f.sizeBytes, f.alignment)
	return (alignment - offset&(alignment-1)) & (alignment - 1)
}

func (b *textBuffer) appendInteger(value uint64, byteCount int, isBigEndian bool) {
	var encoded [maxStructIntegerBytes]byte
	for index := range byteCount {
		if isBigEndian {
			index = byteCount - 1 - index
		}
		encoded[index], value = byte(value), value>>8
	}
	b.appendBytes(encoded[:byteCount]...)
}

func decodeUnsigned(data string, isBigEndian bool) (value uint64) {
	for index := range len(data) {
		if !isBigEndian {
			index = len(data) - 1 - index
		}
		value = value<<8 | uint64(data[index])
	}
	return value
}

func decodeSigned(data string, isBigEndian bool) int64 {
	unusedBits := max(64-8*len(data), 0)
	return int64(decodeUnsigned(data, isBigEndian)) << unusedBits >> unusedBits
}

func runStructPack(c call) int {
	format, output := newStructFormat(c), textBuffer{call: c}
	for index := 2; format.advanceField(); index++ {
		output.appendInteger(0, format.countPadding(len(output.data)), false)
		switch format.option {
		case 'x':
			output.appendBytes(0)
			index--
		case 'f', 'd':
			output.appendInteger(encodeFloat(c.checkNumber(index), format.sizeBytes), format.sizeBytes, format.isBigEndian)
		case 'c', 's':
			text := c.checkString(index)
			c.checkArgument(len(text) >= format.sizeBytes, index+1, "string too short")
			if format.sizeBytes > 0 {
				text = text[:format.sizeBytes]
			}
			output.appendText(text)
			if format.option == 's' {
				output.appendBytes(0)
			}
		default:
			output.appendInteger(truncateToUnsigned(c.checkNumber(index)), format.sizeBytes, format.isBigEndian)
		}
	}
	return output.returnText()
}

func runStructUnpack(c call) int {
	format, data, offset := newStructFormat(c), c.checkString(2), c.checkOptionalInteger(3, 1)-1
	c.checkArgument(offset >= 0, 3, "offset must be 1 or greater")
	var results []lua.LValue
	for ; format.advanceField(); offset += format.sizeBytes {
		if offset += format.countPadding(offset); format.option == 'c' && format.sizeBytes == 0 {
			results = format.takeSize(results)
		}
		c.checkArgument(format.sizeBytes >= 0 && format.sizeBytes <= len(data)-offset, 2, "data string too short")
		if len(results) == maxResultCount {
			c.raisef("stack overflow (too many results)")
		}
		switch field := data[offset : offset+format.sizeBytes]; format.option {
		case 'x':
		case 'f', 'd':
			results = append(results, lua.LNumber(decodeFloat(decodeUnsigned(field, format.isBigEndian), len(field))))
		case 'c':
			results = append(results, lua.LString(field))
		case 's':
			text, _, isTerminated := strings.Cut(data[offset:], "\x00")
			c.chargeScan(len(text))
			if !isTerminated {
				c.raisef("unfinished string in data")
			}
			results, format.sizeBytes = append(results, lua.LString(text)), len(text)+1
		case 'b', 'h', 'i', 'l':
			results = append(results, lua.LNumber(decodeSigned(field, format.isBigEndian)))
		default:
			results = append(results, lua.LNumber(decodeUnsigned(field, format.isBigEndian)))
		}
	}
	return c.returnValues(results...) + c.returnInteger(offset+1)
}

// takeSize removes the last of results, which is the size of the current field.
func (f *structFormat) takeSize(results []lua.LValue) []lua.LValue {
	if last := len(results) - 1; last >= 0 {
		if size, isNumber := f.convertToNumber(results[last]); isNumber {
			f.sizeBytes = int(truncateNumber(size))
			return results[:last]
		}
	}
	f.raisef("format 'c0' needs a previous size")
	return nil
}

func runStructSize(c call) int {
	format, sizeBytes := newStructFormat(c), 0
	for format.advanceField() {
		c.checkArgument(format.option != 's', 1, "option 's' has no fixed size")
		c.checkArgument(format.option != 'c' || format.sizeBytes > 0, 1, "option 'c0' has no fixed size")
		sizeBytes += format.countPadding(sizeBytes) + format.sizeBytes
	}
	return c.returnInteger(sizeBytes)
}
