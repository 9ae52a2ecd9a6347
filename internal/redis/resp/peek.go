package resp

import "iter"

// PeekCommands yields the name and the first argument of each buffered command, without consuming any. It ends at a
// command that is incomplete, inline or malformed.
func (r *Reader) PeekCommands() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, argument []byte) bool) {
		for input := r.buffer[r.position:r.end]; ; {
			var words [2][]byte
			var count, length int
			if count, input = cutHeader(input, '*'); count <= 0 {
				return
			}
			for index := range count {
				if length, input = cutHeader(input, '$'); length < 0 || len(input) < length+2 {
					return
				}
				if index < len(words) {
					words[index] = input[:length]
				}
				input = input[length+2:]
			}
			if !yield(words[0], words[1]) {
				return
			}
		}
	}
}

// cutHeader returns the number in the header line that input starts with, or -1, and the input after that line.
func cutHeader(input []byte, marker byte) (number int, rest []byte) {
	for index := 1; index+1 < min(len(input), maxHeaderBytes) && input[0] == marker; index++ {
		if input[index] == '\r' {
			return number, input[index+2:]
		}
		if input[index]-'0' > 9 {
			break
		}
		number = 10*number + int(input[index]-'0')
	}
	return -1, nil
}
