package forecast

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestImportingAgainChangesNothing(t *testing.T) {
	office := newOffice(&Region{})
	office.observeLive(0, 9, 17, 0.1)
	expectedModel, expectedRegion := office.model, *office.region
	office.importDays(-28, -1, startWhen(isWeekday, 9))
	if office.model.state != expectedModel.state || *office.region != expectedRegion {
		t.Error("a second import changed the model or the region")
	}
}

func TestHistoryMayBeImportedAfterLiveDemand(t *testing.T) {
	team := newFixture()
	team.observeLive(0, 9, 10, 0.1)
	team.importDays(-28, -1, startWhen(isWeekday, 9))
	team.requirePresence(t, toInstant(0, 10), toInstant(1, 15), 0.9, 1)
}

func TestOldDemandIsForgotten(t *testing.T) {
	office := newOffice(&Region{})
	if now := toInstant(30, 0); office.model.IsExpired(monday) || !office.model.IsExpired(now) || !office.predict(now).IsEmpty() {
		t.Error("expected the model to expire, with an empty prediction, after 30 days")
	}
}

func TestSupersedesOnlyMaterialChanges(t *testing.T) {
	office := newOffice(&Region{})
	sent := office.predict(toInstant(0, 6))
	absent := *office
	office.observeLive(0, 9, 12, 0.05)
	if office.predict(toInstant(0, 12)).Supersedes(sent) {
		t.Error("an expected arrival supersedes the prediction")
	}
	if !absent.predict(toInstant(0, 12)).Supersedes(sent) {
		t.Error("an absence does not supersede the prediction")
	}
	constant := func(time.Time) Point { return Point{Presence: 0.5} }
	if first, later := NewPrediction(monday, constant), NewPrediction(toInstant(0, 9), constant); !later.Supersedes(&first) {
		t.Error("a prediction with less than a day left is not superseded")
	}
}

func TestRingMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ring presenceRing
		marked := map[int32]bool{}
		stepGenerator := rapid.Int32Range(10*ringSteps, 13*ringSteps)
		steps := rapid.SliceOfN(stepGenerator, 1, 200).Draw(t, "steps")
		for _, step := range steps {
			ring.set(step)
			marked[step] = true
		}
		for _, step := range steps {
			first := step - rapid.Int32Range(0, 47).Draw(t, "offset") + ringSteps*rapid.Int32Range(-1, 1).Draw(t, "lap")
			for bit := range int32(48) {
				expected := marked[first+bit] && first+bit > ring.Head-ringSteps
				if actual := ring.read(first, 48)>>bit&1 == 1; actual != expected {
					t.Fatalf("step %d is %v, expected %v", first+bit, actual, expected)
				}
			}
		}
	})
}

// TestAnyInputGivesAValidPrediction includes times that jump in both directions, as a changed scenario clock causes.
func TestAnyInputGivesAValidPrediction(t *testing.T) {
	drawTime := rapid.OneOf(
		rapid.Map(rapid.Float64Range(-40*24, 24), func(hour float64) time.Time { return toInstant(0, hour) }),
		rapid.Map(rapid.IntRange(-28, 0), func(day int) time.Time { return toInstant(day, 9) }),
	)
	drawOddTime := rapid.OneOf(drawTime, drawTime, drawTime, rapid.SampledFrom([]time.Time{{}, time.Unix(0, 0), monday.AddDate(9000, 0, 0)}))
	rapid.Check(t, func(t *rapid.T) {
		f, times := newFixture(), drawTime
		if rapid.Bool().Draw(t, "hasOddTimes") {
			times = drawOddTime
		}
		for range rapid.IntRange(0, 60).Draw(t, "sampleCount") {
			sample := Sample{
				Start: times.Draw(t, "start"), Duration: time.Duration(rapid.Int64Range(-60, 600_000).Draw(t, "minutes")) * time.Minute,
				Reads: rapid.Float64Range(0, 1e15).Draw(t, "reads"), Writes: rapid.Float64Range(0, 1e15).Draw(t, "writes"),
			}
			switch rapid.IntRange(0, 2).Draw(t, "kind") {
			case 0:
				f.model.ImportHistory(f.region, sample)
			case 1:
				f.model.ObserveLive(f.region, sample)
			default:
				f.model.AddHints(monday, Hint{Start: sample.Start.Unix(), End: sample.End().Unix(), ReadsPerHour: 100})
			}
			requireRoundTrip(t, f, times.Draw(t, "now"))
		}
	})
}

func requireRoundTrip(t *rapid.T, f *fixture, now time.Time) {
	prediction, refreshAt := f.model.Predict(f.region, now)
	if !refreshAt.After(now) {
		t.Fatalf("refreshAt %v is not after %v", refreshAt, now)
	}
	var decodedPrediction Prediction
	decoded := newFixture()
	predictionBytes, _ := prediction.MarshalBinary()
	modelBytes, _ := f.model.MarshalBinary()
	regionBytes, _ := f.region.MarshalBinary()
	err := errors.Join(decodedPrediction.UnmarshalBinary(predictionBytes), decoded.model.UnmarshalBinary(modelBytes), decoded.region.UnmarshalBinary(regionBytes))
	if err != nil || decodedPrediction != prediction || !reflect.DeepEqual(decoded.model, f.model) || *decoded.region != *f.region {
		t.Fatalf("decoding changed a value: error %v", err)
	}
	if len(predictionBytes) > MaxPredictionBytes || len(modelBytes) > 500+hintBytes*len(f.model.hints) {
		t.Fatalf("the prediction takes %d bytes and the model %d", len(predictionBytes), len(modelBytes))
	}
}

// FuzzDecode checks that whatever decodes is safe to use.
func FuzzDecode(f *testing.F) {
	office := newOffice(&Region{})
	modelBytes, _ := office.model.MarshalBinary()
	regionBytes, _ := office.region.MarshalBinary()
	predictionBytes, _ := office.predict(monday).MarshalBinary()
	f.Add(modelBytes, regionBytes, predictionBytes)
	f.Fuzz(func(t *testing.T, modelBytes, regionBytes, predictionBytes []byte) {
		decoded := newFixture()
		var received Prediction
		_ = errors.Join(decoded.model.UnmarshalBinary(modelBytes), decoded.region.UnmarshalBinary(regionBytes), received.UnmarshalBinary(predictionBytes))
		decoded.observeLive(0, 9, 10, 1)
		predicted := decoded.predict(toInstant(0, 10))
		predicted.Supersedes(&received)
		for index := range StepCount {
			if presence := max(predicted.AtStep(index).Presence, received.AtStep(index).Presence); !(presence >= 0 && presence <= 1) {
				t.Fatalf("presence at step %d is %v", index, presence)
			}
		}
	})
}

func TestLearningResumesAfterDemandFromTheFuture(t *testing.T) {
	misdated, rewound := newFixture().importDays(3000, 3000, startWhen(isWeekday, 9)), newFixture()
	rewound.observeLive(5, 1, 2, 0.1)
	for _, team := range []*fixture{misdated, rewound} {
		team.observeLive(0, 9, 17, 0.1)
		team.requirePresence(t, toInstant(1, 2), toInstant(1, 4), 0, 0.1)
		team.requirePresence(t, toInstant(1, 2), toInstant(1, 12), 0.6, 1)
		if team.region.sumPresence(toMinute(monday)/60, 24) == 0 {
			t.Error("the region ignores live demand")
		}
	}
}
