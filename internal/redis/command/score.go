package command

import (
	"bytes"
	"math"
	"strconv"
)

const scoreBytes = 8

// encodeScore maps a number to an integer of the same order. Both zeros are equal.
func encodeScore(value float64) uint64 {
	if value < 0 {
		return ^math.Float64bits(value)
	}
	return math.Float64bits(value) | 1<<63
}

func decodeScore(score uint64) float64 {
	if score>>63 == 0 {
		return math.Float64frombits(^score)
	}
	return math.Float64frombits(score &^ (1 << 63))
}

// parseScore accepts infinities, and decimal numbers that neither overflow nor underflow to 0.
func parseScore(text []byte) (value float64, ok bool) {
	if len(text) >= maxFloatBytes || bytes.ContainsAny(text, "xX_") {
		return 0, false
	}
	value, err := strconv.ParseFloat(string(text), 64)
	if value == 0 {
		mantissa, _, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
		return value, err == nil && !bytes.ContainsAny(mantissa, "123456789")
	}
	return value, err == nil && !math.IsNaN(value)
}

// parseChargedScore is parseScore. It charges for the numbers that strconv converts with arbitrary precision.
func (e *execution) parseChargedScore(text []byte) (value float64, ok bool) {
	const maxShortScoreBytes, minNormalExponent = len("-1.2345678901234567e-308"), -1021
	value, ok = parseScore(text)
	_, exponent := math.Frexp(value)
	if isOutOfRange := !ok && (value == 0 || math.IsInf(value, 0)); e.version >= 6 && isOutOfRange && len(text) > 0 && len(text) < maxFloatBytes {
		exponent = minNormalExponent
	}
	if e.version >= 4 && (len(text) > maxShortScoreBytes || exponent <= minNormalExponent) || e.version >= 6 && hasLongMantissa(text) {
		e.charge(max(exponent, -exponent) * (scoreExponentChargeBytes + len(text)/maxShortScoreBytes))
	}
	return value, ok
}

// hasLongMantissa reports whether text has more digits than strconv always converts without arbitrary precision.
func hasLongMantissa(text []byte) bool {
	const maxFastDigitCount = 19
	if len(text) <= maxFastDigitCount {
		return false
	}
	if end := bytes.IndexAny(text, "eE"); end >= 0 {
		text = text[:end]
	}
	text = bytes.TrimLeft(text, "+-")
	return len(text)-bytes.Count(text, []byte(".")) > maxFastDigitCount
}

// appendScoreText appends the shortest digits that identify value, in the notation that Valkey chooses.
func appendScoreText(buffer []byte, value float64) []byte {
	switch {
	case math.IsInf(value, 1):
		return append(buffer, "inf"...)
	case math.IsInf(value, -1):
		return append(buffer, "-inf"...)
	case value == 0 && math.Signbit(value):
		return append(buffer, "-0"...)
	case value == math.Trunc(value) && math.Abs(value) <= 1<<62:
		return strconv.AppendInt(buffer, int64(value), 10)
	}
	var scratch [32]byte
	mantissa, exponentText, _ := bytes.Cut(strconv.AppendFloat(scratch[:0], value, 'e', -1, 64), []byte("e"))
	_, fraction, _ := bytes.Cut(mantissa, []byte("."))
	exponent, _ := strconv.Atoi(string(exponentText))
	lastDigitExponent := exponent - len(fraction)
	if -7 < lastDigitExponent && lastDigitExponent < 8 || -4 < exponent && exponent < 4 {
		return strconv.AppendFloat(buffer, value, 'f', -1, 64)
	}
	return append(append(append(buffer, mantissa...), 'e', exponentText[0]), bytes.TrimLeft(exponentText[1:], "0")...)
}

func (e *execution) replyScore(value float64) error {
	var text [32]byte
	e.reply = e.protocol.AppendDouble(e.reply, appendScoreText(text[:0], value))
	return nil
}
