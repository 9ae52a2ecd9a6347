package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"sunkv/internal/platform/bufferpool"
	"sunkv/internal/platform/peer"
)

// A frame is uvarint(payload length), a little-endian kind, payload, and the CRC-32C of kind and payload.
const (
	kindBytes      = 2
	checksumBytes  = 4
	maxLengthBytes = 4 // of the uvarint of peer.MaxPayloadBytes
	// maxPreallocatedBytes limits the memory that a frame's header alone can claim.
	maxPreallocatedBytes = 2 << 20
)

var (
	castagnoli      = crc32.MakeTable(crc32.Castagnoli)
	errCorruptFrame = errors.New("corrupt frame")
)

type frame struct {
	kind    peer.Kind
	payload []byte
	// buffer is the allocation that holds payload.
	buffer []byte
}

func appendFrame(buffer []byte, kind peer.Kind, payload []byte) []byte {
	buffer = binary.AppendUvarint(bufferpool.Grow(buffer, maxLengthBytes+kindBytes+len(payload)+checksumBytes), uint64(len(payload)))
	start := len(buffer)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(kind)), payload...)
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// frameDecoder splits a byte stream into frames, wherever its reads end.
type frameDecoder struct {
	// usesPool takes the frames' memory from bufferpool.
	usesPool bool
	// payloadLength accumulates the lengthByteCount bytes of the uvarint that have arrived.
	payloadLength, lengthByteCount int
	// body holds the bytes after the length. It is nil until the length is complete.
	body []byte
}

// decode appends the frames that data completes. Each payload has its own allocation.
func (d *frameDecoder) decode(frames []frame, data []byte) ([]frame, error) {
	for len(data) > 0 {
		if d.body == nil {
			if err := d.addLengthByte(data[0]); err != nil {
				return frames, err
			}
			data = data[1:]
			continue
		}
		payloadEnd := kindBytes + d.payloadLength
		byteCount := min(len(data), payloadEnd+checksumBytes-len(d.body))
		d.body, data = append(d.body, data[:byteCount]...), data[byteCount:]
		if len(d.body) < payloadEnd+checksumBytes {
			break
		}
		if crc32.Checksum(d.body[:payloadEnd], castagnoli) != binary.LittleEndian.Uint32(d.body[payloadEnd:]) {
			return frames, fmt.Errorf("%w: checksum mismatch in a payload of %d bytes", errCorruptFrame, d.payloadLength)
		}
		frames = append(frames, frame{kind: peer.Kind(binary.LittleEndian.Uint16(d.body)), payload: d.body[kindBytes:payloadEnd:payloadEnd], buffer: d.body})
		*d = frameDecoder{usesPool: d.usesPool}
	}
	return frames, nil
}

func (d *frameDecoder) addLengthByte(next byte) error {
	d.payloadLength |= int(next&0x7f) << (7 * d.lengthByteCount)
	d.lengthByteCount++
	isLast := next < 0x80
	if d.payloadLength > peer.MaxPayloadBytes || !isLast && d.lengthByteCount == maxLengthBytes {
		return fmt.Errorf("%w: payload length exceeds %d bytes", errCorruptFrame, peer.MaxPayloadBytes)
	}
	if byteCount := min(kindBytes+d.payloadLength+checksumBytes, maxPreallocatedBytes); isLast && d.usesPool {
		d.body = bufferpool.Take(byteCount)
	} else if isLast {
		d.body = make([]byte, 0, byteCount)
	}
	return nil
}
