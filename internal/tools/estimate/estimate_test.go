package estimate

import (
	"testing"

	"sunkv/internal/placement/planner"
	"sunkv/internal/tools/scenario"
)

func generateScenario(t testing.TB, preset string, shardCount int) *scenario.Scenario {
	t.Helper()
	directory := t.TempDir()
	if err := scenario.Generate(directory, scenario.GenerateOptions{Preset: preset, Seed: 7, ShardCount: shardCount, DaySeconds: 480}); err != nil {
		t.Fatal(err)
	}
	source, err := scenario.Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	return source
}

func estimatePolicy(t testing.TB, source *scenario.Scenario, policy planner.Policy) *Report {
	t.Helper()
	report, err := Run(t.Context(), source, Options{Policy: policy, Tuning: planner.DefaultTuning(policy)})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestPredictiveBeatsEachBaseline(t *testing.T) {
	source := generateScenario(t, "demo", 200)
	predictive, reactive := estimatePolicy(t, source, planner.Predictive), estimatePolicy(t, source, planner.Reactive)
	static, staticReaders := estimatePolicy(t, source, planner.Static), estimatePolicy(t, source, planner.StaticReaders)
	if predictive.SlowArrivalReadShare > reactive.SlowArrivalReadShare/4 || reactive.SlowArrivalReadShare > static.SlowArrivalReadShare/2 {
		t.Errorf("slow arrival reads: predictive %v, reactive %v, static %v", predictive.SlowArrivalReadShare, reactive.SlowArrivalReadShare, static.SlowArrivalReadShare)
	}
	if predictive.MultiRegionWriteRatio > staticReaders.MultiRegionWriteRatio/2 {
		t.Errorf("write ratio: predictive %v, static-readers %v", predictive.MultiRegionWriteRatio, staticReaders.MultiRegionWriteRatio)
	}
	if static.HandoffCount+static.VoterChangeCount+staticReaders.HandoffCount != 0 {
		t.Errorf("static policies moved shards: %+v, %+v", static, staticReaders)
	}
}

func TestIrregularDemandStaysWithinMoveLimits(t *testing.T) {
	report := estimatePolicy(t, generateScenario(t, "hard", 100), planner.Predictive)
	if report.HandoffCount == 0 || report.MaxShardHandoffs > planner.MaxHandoffCount || report.MaxShardVoterChanges > planner.MaxSwapCount ||
		report.MaxShardLearnerChanges > planner.MaxLearnerChangeCount {
		t.Errorf("moves are absent or above the limits: %+v", report)
	}
}

func BenchmarkPredictive(b *testing.B) {
	source := generateScenario(b, "demo", 1000)
	for b.Loop() {
		estimatePolicy(b, source, planner.Predictive)
	}
}
