package netemu

// DefaultRegions are the regions of `sunkv dev`.
var DefaultRegions = []string{"tokyo", "singapore", "mumbai", "frankfurt", "virginia", "oregon"}

// DefaultRTTMillis holds the round trip of each pair of DefaultRegions.
var DefaultRTTMillis = [][]float64{
	{0, 70, 130, 250, 150, 100},
	{70, 0, 60, 160, 215, 165},
	{130, 60, 0, 120, 190, 220},
	{250, 160, 120, 0, 90, 140},
	{150, 215, 190, 90, 0, 65},
	{100, 165, 220, 140, 65, 0},
}
