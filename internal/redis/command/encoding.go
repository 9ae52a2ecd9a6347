package command

import "encoding/binary"

// A payload is one header byte and a body. Payloads are stored in the log, so this is part of the stored format.
//
//	single       a command: its opcode, then each argument as a chunk
//	block        one chunk per command of a MULTI block, version checks of WATCH first
//	batch        with payloadSinceVersion4 a varint limit of the result, then one chunk per payload; the result has each payload's result after a 4-byte length
//	maintenance  the 8-byte hash of each key that may be expired
//	time reset   the shard's new timestamp as a varint
//	reply lookup the body of a block with ONCE; only in reads
//	token import since version 6, for each fragment of a record: its token as a chunk, the record's size and the fragment's offset as varints, and a chunk
//
// A chunk is a varint length and that many bytes.
const (
	payloadSingle      = 1
	payloadBlock       = 2
	payloadBatch       = 3
	payloadMaintenance = 4
	payloadTimeReset   = 5
	payloadReplyLookup = 6
	payloadTokenImport = 7
	payloadKindMask    = 0x0f

	// payloadVersionBits tell apart the payloads that were logged before entries had a version. See decodeVersion.
	payloadVersionBits   = payloadSinceVersion3 | payloadSinceVersion4
	payloadSinceVersion3 = 0x40
	payloadSinceVersion4 = 0x10
	// payloadResumed marks an XREAD that has blocked.
	payloadResumed = 0x20
	// payloadRESP3 selects the encoding of the reply.
	payloadRESP3 = 0x80
)

// internalResultMarker starts a result that is meant for this package and not for the client. No reply starts with it.
const internalResultMarker = 0

// versionedResultMarker starts a result that has a ReadVersion as a chunk, and then a reply or an internal result.
const versionedResultMarker = 1

// messagesResultMarker starts a result that has published messages as a chunk, and then a reply.
const messagesResultMarker = 2

// denialResultMarker starts a result that has a command that a script's user may not run as a chunk, and then a reply or messages.
const denialResultMarker = 3

func appendChunk[Text string | []byte](buffer []byte, data Text) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func appendChunks(buffer []byte, chunks [][]byte) []byte {
	for _, chunk := range chunks {
		buffer = appendChunk(buffer, chunk)
	}
	return buffer
}

// countChunkBytes returns the number of bytes that appendChunks appends.
func countChunkBytes(chunks [][]byte) int {
	var scratch [binary.MaxVarintLen64]byte
	total := 0
	for _, chunk := range chunks {
		total += binary.PutUvarint(scratch[:], uint64(len(chunk))) + len(chunk)
	}
	return total
}

// decoder consumes varints and chunks. After malformed input it is empty, returns zero values and has failed set.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) hasMore() bool { return len(d.data) > 0 }

func (d *decoder) readUvarint() uint64 {
	value, width := binary.Uvarint(d.data)
	if width <= 0 {
		*d = decoder{failed: true}
		return 0
	}
	d.data = d.data[width:]
	return value
}

func (d *decoder) readChunk() []byte {
	length := d.readUvarint()
	if length > uint64(len(d.data)) {
		*d = decoder{failed: true}
		return nil
	}
	chunk := d.data[:length:length]
	d.data = d.data[length:]
	return chunk
}

// splitChunks appends every chunk of data to chunks.
func splitChunks(chunks [][]byte, data []byte) (result [][]byte, ok bool) {
	input := decoder{data: data}
	for input.hasMore() {
		chunks = append(chunks, input.readChunk())
	}
	return chunks, !input.failed
}
