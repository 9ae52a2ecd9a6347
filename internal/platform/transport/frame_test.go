package transport

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"sunkv/internal/topology"
)

func decodeInChunks(stream []byte, chunkBytes int) (frames []frame, err error) {
	var decoder frameDecoder
	for chunk := range slices.Chunk(stream, chunkBytes) {
		if frames, err = decoder.decode(frames, chunk); err != nil {
			break
		}
	}
	return frames, err
}

func isSameFrame(a, b frame) bool { return a.kind == b.kind && bytes.Equal(a.payload, b.payload) }

func FuzzFrameDecoder(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, 1, nil), 2, make([]byte, 200)), uint8(3))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff}, uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, chunkSeed uint8) {
		chunkBytes := int(chunkSeed) + 1
		whole, wholeErr := decodeInChunks(data, len(data)+1)
		chunked, chunkedErr := decodeInChunks(data, chunkBytes)
		if !slices.EqualFunc(whole, chunked, isSameFrame) || (wholeErr == nil) != (chunkedErr == nil) {
			t.Fatalf("chunks of %d bytes gave %v, %v; one chunk gave %v, %v", chunkBytes, chunked, chunkedErr, whole, wholeErr)
		}
		decoded, err := decodeInChunks(appendFrame(nil, 7, data), chunkBytes)
		if err != nil || !slices.EqualFunc(decoded, []frame{{kind: 7, payload: data}}, isSameFrame) {
			t.Fatalf("round trip gave %v, %v", decoded, err)
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(hello{Node: topology.Node{ID: 1, Name: "a"}, BootID: 2, To: 3, Class: 1}.encode())
	f.Add([]byte("GET / HTTP/1.1\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, byteCount, err := readHello(bytes.NewReader(data))
		if err != nil {
			return
		}
		second, _, err := readHello(bytes.NewReader(data[:byteCount]))
		if err != nil || second != first || first.Node.ID == 0 {
			t.Fatalf("read %+v, then %+v, %v from the same %d bytes", first, second, err, byteCount)
		}
	})
}

func TestFlippedBitNeverYieldsFrame(t *testing.T) {
	stream := appendFrame(nil, 9, []byte("payload"))
	for bit := range 8 * len(stream) {
		corrupt := append(slices.Clone(stream), make([]byte, 2048)...)
		corrupt[bit/8] ^= 1 << (bit % 8)
		if frames, err := decodeInChunks(corrupt, len(corrupt)); len(frames) > 0 || !errors.Is(err, errCorruptFrame) {
			t.Errorf("bit %d: got %v, %v", bit, frames, err)
		}
	}
}

func TestPoolServesEveryFrameOfAConnection(t *testing.T) {
	encoded := appendFrame(nil, 1, make([]byte, 600))
	frames, err := (&frameDecoder{usesPool: true}).decode(nil, slices.Repeat(encoded, 3))
	if err != nil || len(frames) != 3 {
		t.Fatalf("decode returned %d frames and error %v, expected 3 frames", len(frames), err)
	}
	for index, decoded := range frames {
		if cap(decoded.buffer) < 1024 {
			t.Errorf("frame %d has a capacity of %d bytes, expected the pool's size class of 1024", index, cap(decoded.buffer))
		}
	}
}
