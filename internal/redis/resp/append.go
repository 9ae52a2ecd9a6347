package resp

import (
	"slices"
	"strconv"
)

// Protocol is a version of the reply encoding.
type Protocol uint8

// The supported protocol versions.
const (
	RESP2 Protocol = 2
	RESP3 Protocol = 3
)

// AppendSimple appends a simple string. text must not contain CR or LF.
func AppendSimple(buffer []byte, text string) []byte {
	return append(append(append(buffer, '+'), text...), '\r', '\n')
}

// AppendOK appends the simple string OK.
func AppendOK(buffer []byte) []byte { return append(buffer, "+OK\r\n"...) }

// AppendError appends an error. Control characters become spaces, so quoted user input cannot end the reply.
func AppendError(buffer []byte, message string) []byte {
	buffer = append(buffer, '-')
	for index := range len(message) {
		buffer = append(buffer, max(message[index], ' '))
	}
	return append(buffer, '\r', '\n')
}

// AppendInteger appends an integer.
func AppendInteger(buffer []byte, value int64) []byte { return appendNumberLine(buffer, ':', value) }

// AppendBulk appends a bulk string.
func AppendBulk[Text string | []byte](buffer []byte, value Text) []byte {
	return append(append(appendNumberLine(buffer, '$', int64(len(value))), value...), '\r', '\n')
}

// AppendArray appends the header of an array of count elements.
func AppendArray(buffer []byte, count int) []byte { return appendNumberLine(buffer, '*', int64(count)) }

// InsertArray inserts an array header at offset, for count elements that were appended from there.
func InsertArray(buffer []byte, offset, count int) []byte {
	var header [24]byte
	return slices.Insert(buffer, offset, AppendArray(header[:0], count)...)
}

// AppendStrings appends an array of bulk strings, which is also the encoding of a command.
func AppendStrings(buffer []byte, values ...string) []byte {
	buffer = AppendArray(buffer, len(values))
	for _, value := range values {
		buffer = AppendBulk(buffer, value)
	}
	return buffer
}

// AppendMap appends the header of a map of pairCount pairs, which is a flat array in RESP2.
func (p Protocol) AppendMap(buffer []byte, pairCount int) []byte {
	if p == RESP3 {
		return appendNumberLine(buffer, '%', int64(pairCount))
	}
	return AppendArray(buffer, 2*pairCount)
}

// AppendSet appends the header of a set, which is an array in RESP2.
func (p Protocol) AppendSet(buffer []byte, count int) []byte {
	if p == RESP3 {
		return appendNumberLine(buffer, '~', int64(count))
	}
	return AppendArray(buffer, count)
}

// AppendDouble appends the text of a floating-point number, which is a bulk string in RESP2.
func (p Protocol) AppendDouble(buffer, text []byte) []byte {
	if p == RESP3 {
		return append(append(append(buffer, ','), text...), '\r', '\n')
	}
	return AppendBulk(buffer, text)
}

// AppendNull appends the null that stands for a missing string.
func (p Protocol) AppendNull(buffer []byte) []byte {
	if p == RESP3 {
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

// AppendNullArray appends the null that stands for a missing array.
func (p Protocol) AppendNullArray(buffer []byte) []byte {
	if p == RESP3 {
		return p.AppendNull(buffer)
	}
	return append(buffer, "*-1\r\n"...)
}

func appendNumberLine(buffer []byte, marker byte, value int64) []byte {
	return append(strconv.AppendInt(append(buffer, marker), value, 10), '\r', '\n')
}

// AppendPush appends the header of a push of count elements, which is an array in RESP2, and its first element.
func (p Protocol) AppendPush(buffer []byte, count int, name string) []byte {
	if p == RESP3 {
		return AppendBulk(appendNumberLine(buffer, '>', int64(count)), name)
	}
	return AppendBulk(AppendArray(buffer, count), name)
}
