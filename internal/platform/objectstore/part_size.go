package objectstore

// An upload has at most 10,000 parts of at most 5 GiB. The first equalPartCount have one size, which some services require,
// and expectedPartCount of them hold the expected content. The later ones double every partsPerDoubling.
const (
	minPartBytes, maxPartBytes                          = 8 << 20, 5 << 30
	expectedPartCount, equalPartCount, partsPerDoubling = 8000, 9000, 200
)

func computePartBytes(expectedBytes uint64, partIndex int) int {
	partBytes := int(min(max(expectedBytes/expectedPartCount, minPartBytes), maxPartBytes))
	if partIndex >= equalPartCount {
		partBytes <<= min(1+(partIndex-equalPartCount)/partsPerDoubling, 10)
	}
	return min(partBytes, maxPartBytes)
}

// EstimateExtraPutBytes returns the memory that Store.Put needs for expectedBytes, beyond the 8 MiB of any upload.
func EstimateExtraPutBytes(expectedBytes uint64) uint64 {
	return uint64(computePartBytes(expectedBytes, 0) - minPartBytes)
}
