package forecast

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"
)

const (
	// Step is the spacing of a Prediction's samples.
	Step = 15 * time.Minute
	// StepCount is the number of samples in a Prediction, which thus covers 32 hours.
	StepCount = 128
	// MaxPredictionBytes is the largest encoding of a Prediction.
	MaxPredictionBytes = predictionHeaderBytes + StepCount

	stepsPerRate          = 8
	predictionHeaderBytes = 8 + StepCount/stepsPerRate
	// Presence is stored as one of levelCount levels, evenly spaced in log odds. Level 0 is probability 0.
	levelCount   = 64
	minLogOdds   = -7.0
	levelLogOdds = 0.2
)

var errInvalidPrediction = errors.New("invalid prediction encoding")

var probabilityByLevel = func() (table [levelCount]float64) {
	for level := 1; level < levelCount; level++ {
		table[level] = 1 / (1 + math.Exp(-minLogOdds-levelLogOdds*float64(level)))
	}
	return table
}()

// Point is the forecast for one instant.
type Point struct {
	// Presence is the probability that users are at work, whether or not they are sending a request.
	Presence float64
	// ReadsPerHour and WritesPerHour are expected values: they include the factor Presence.
	ReadsPerHour, WritesPerHour float64
}

// Prediction is the forecast for one shard in one region. It is comparable, and its zero value predicts no demand.
type Prediction struct {
	// firstStep counts steps since the Unix epoch.
	firstStep int32
	// readRates holds the encoded reads per hour while users are present, and writeRatio the writes per 1,024 reads.
	readRates  [StepCount / stepsPerRate]uint8
	writeRatio uint8
	// unsizedBlocks has a bit for each element of readRates that overlaps a hint without a volume.
	unsizedBlocks uint16
	// levels holds the presence at the middle of each step.
	levels [StepCount]uint8
}

// Start returns the start of the first step, a multiple of Step at or before the time of the prediction.
func (o *Prediction) Start() time.Time { return toTime(o.firstStep * stepMinutes) }

// End returns the end of the last step.
func (o *Prediction) End() time.Time { return o.Start().Add(StepCount * Step) }

// IsEmpty reports whether no demand is predicted at all.
func (o *Prediction) IsEmpty() bool { return o.levels == [StepCount]uint8{} }

// MaxPresence returns the highest presence of any step.
func (o *Prediction) MaxPresence() float64 { return probabilityByLevel[slices.Max(o.levels[:])] }

// AtStep returns the forecast for the middle of a step, and zero for an index outside 0 to StepCount-1.
func (o *Prediction) AtStep(index int) Point {
	if index < 0 || index >= StepCount {
		return Point{}
	}
	return o.createPoint(index, probabilityByLevel[o.levels[index]])
}

// At interpolates between steps. It returns zero outside Start to End.
func (o *Prediction) At(instant time.Time) Point { return o.AtPosition(o.ComputePosition(instant)) }

// ComputePosition returns the steps from Start to instant.
func (o *Prediction) ComputePosition(instant time.Time) float64 {
	return float64(instant.Unix()-int64(o.firstStep)*int64(Step/time.Second)) / Step.Seconds()
}

// AtPosition is At for a number of steps from Start.
func (o *Prediction) AtPosition(position float64) Point {
	if position < 0 || position >= StepCount {
		return Point{}
	}
	before, fraction := int(position-0.5), 0.0
	if position > 0.5 {
		fraction = position - 0.5 - float64(before)
	}
	low, high := probabilityByLevel[o.levels[before]], probabilityByLevel[o.levels[min(before+1, StepCount-1)]]
	return o.createPoint(int(position), low+(high-low)*fraction)
}

func (o *Prediction) createPoint(index int, presence float64) Point {
	reads := presence * rateByCode[o.readRates[index/stepsPerRate]]
	return Point{Presence: presence, ReadsPerHour: reads, WritesPerHour: reads * rateByCode[o.writeRatio] / 1024}
}

// Supersedes reports whether o is worth sending to a receiver that holds previous: it differs materially, or previous
// covers less than the next 24 hours.
func (o *Prediction) Supersedes(previous *Prediction) bool {
	// Differences of presence beyond tolerance are summed over the steps.
	const tolerance, minDifferenceSteps = 0.08, 0.5
	offset := int(o.firstStep - previous.firstStep)
	if offset < 0 || offset > StepCount-stepsPerDay {
		return !o.IsEmpty() || !previous.IsEmpty()
	}
	var difference float64
	for index := range StepCount - offset {
		difference += max(math.Abs(o.AtStep(index).Presence-previous.AtStep(index+offset).Presence)-tolerance, 0)
	}
	return difference > minDifferenceSteps
}

// AppendBinary appends at most MaxPredictionBytes. A byte of levelCount or more repeats the level before it.
func (o *Prediction) AppendBinary(buffer []byte) ([]byte, error) {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, formatVersion), uint32(o.firstStep))
	buffer = append(binary.LittleEndian.AppendUint16(append(buffer, o.writeRatio), o.unsizedBlocks), o.readRates[:]...)
	for index := 0; index < StepCount; {
		level, runLength := o.levels[index], 1
		for index+runLength < StepCount && o.levels[index+runLength] == level {
			runLength++
		}
		if buffer = append(buffer, level); runLength > 1 {
			buffer = append(buffer, byte(levelCount+runLength-1))
		}
		index += runLength
	}
	return buffer, nil
}

// MarshalBinary returns the encoding of AppendBinary.
func (o *Prediction) MarshalBinary() ([]byte, error) { return o.AppendBinary(nil) }

// UnmarshalBinary decodes the whole of data, and leaves o unchanged if that fails.
func (o *Prediction) UnmarshalBinary(data []byte) error {
	if len(data) <= predictionHeaderBytes || data[0] != formatVersion || data[predictionHeaderBytes] >= levelCount {
		return errInvalidPrediction
	}
	decoded := Prediction{firstStep: int32(binary.LittleEndian.Uint32(data[1:])), writeRatio: data[5], unsizedBlocks: binary.LittleEndian.Uint16(data[6:])}
	copy(decoded.readRates[:], data[8:])
	index, level := 0, uint8(0)
	for _, code := range data[predictionHeaderBytes:] {
		runLength := 1
		if code < levelCount {
			level = code
		} else {
			runLength = int(code - levelCount)
		}
		if index+runLength > StepCount {
			return errInvalidPrediction
		}
		for range runLength {
			decoded.levels[index] = level
			index++
		}
	}
	if index != StepCount {
		return errInvalidPrediction
	}
	*o = decoded
	return nil
}

// NewPrediction samples curve at the middle of each step from now on.
func NewPrediction(now time.Time, curve func(time.Time) Point) Prediction {
	prediction := Prediction{firstStep: toMinute(now) / stepMinutes}
	var reads, writes float64
	for block := range prediction.readRates {
		var blockPresence, blockReads float64
		for index := block * stepsPerRate; index < (block+1)*stepsPerRate; index++ {
			point := curve(prediction.Start().Add(time.Duration(index)*Step + Step/2))
			prediction.levels[index] = encodePresence(point.Presence)
			blockPresence, blockReads, writes = blockPresence+point.Presence, blockReads+point.ReadsPerHour, writes+point.WritesPerHour
		}
		prediction.readRates[block] = encodeRate(blockReads / blockPresence)
		reads += blockReads
	}
	prediction.writeRatio = encodeRate(1024 * writes / reads)
	return prediction
}

func encodePresence(probability float64) uint8 {
	if !(probability > probabilityByLevel[1]) {
		return 0
	}
	probability = min(probability, probabilityByLevel[levelCount-1])
	return uint8((math.Log(probability/(1-probability))-minLogOdds)/levelLogOdds + 0.5)
}

// rateByCode spans 0.004 to 15 million in ratios of 9%. Code 0 is rate 0.
var rateByCode = func() (table [256]float64) {
	for code := 1; code < len(table); code++ {
		table[code] = math.Exp2(float64(code)/8 - 8)
	}
	return table
}()

func encodeRate(rate float64) uint8 {
	if !(rate > 0) {
		return 0
	}
	return uint8(min(max((math.Log2(rate)+8)*8+0.5, 1), 255))
}
