package planner

import (
	"fmt"
	"strings"
	"time"
)

// ListNames returns the names of regions.
func (input *Input) ListNames(regions RegionSet) []string {
	names := []string{}
	for region := range regions.All() {
		names = append(names, input.Regions[region].Name)
	}
	return names
}

// Explain says why plan, which is the plan for input, places the shard as it does.
func Explain(input *Input, plan *Plan) string {
	var clauses []string
	switch {
	case input.Pin != nil && input.Pin.Leader != NoRegion:
		clauses = append(clauses, "pinned to "+input.Regions[input.Pin.Leader].Name)
	case input.IsHeld:
		clauses = append(clauses, "only repair moves the shard, because its demand is not known")
	case !input.Policy.UsesLiveDemand() && input.Home != NoRegion:
		clauses = append(clauses, fmt.Sprintf("policy %s keeps the leader in its home region %s", input.Policy, input.Regions[input.Home].Name))
	default:
		for region := range plan.Readers.With(plan.Leader).All() {
			clauses = append(clauses, explainDemand(input, region))
		}
	}
	for region := range (plan.Caches &^ plan.Readers &^ input.Members()).All() {
		clauses = append(clauses, explainDemand(input, region)+", which repays a cache but no copy yet")
	}
	for region := range (input.Voters &^ input.Eligible).All() {
		clauses = append(clauses, fmt.Sprintf("the voter in %s must be replaced, because that region is lost or not allowed", input.Regions[region].Name))
	}
	for region := range (input.Voters & input.Eligible &^ input.Available).All() {
		clauses = append(clauses, fmt.Sprintf("the voter in %s cannot serve, so only repair changes the voters", input.Regions[region].Name))
	}
	for _, addition := range plan.Additions {
		clauses = append(clauses, explainRequirement(input, addition, "a voter"))
	}
	for _, required := range plan.Learners {
		switch {
		case input.Learners.Has(required.Region):
		case required.Urgency == UrgencyForecast && required.ExpectedReads == 0:
			clauses = append(clauses, input.Regions[required.Region].Name+" gets a learner in case users arrive there")
		default:
			clauses = append(clauses, explainRequirement(input, required, "a learner"))
		}
	}
	for _, required := range plan.Copies {
		clauses = append(clauses, explainRequirement(input, required, "a copy"))
	}
	if input.Pin == nil && (input.HandoffCount >= MaxHandoffCount || input.SwapCount >= MaxSwapCount || input.LearnerChangeCount >= MaxLearnerChangeCount) {
		clauses = append(clauses, fmt.Sprintf("a daily move limit is reached, with %d handoffs, %d voter changes and %d learner changes",
			input.HandoffCount, input.SwapCount, input.LearnerChangeCount))
	}
	return strings.Join(clauses, "; ")
}

func explainDemand(input *Input, region int) string {
	demand := &input.Regions[region]
	if silence := input.Now.Sub(demand.Live.LastRequest); silence < time.Hour && demand.Live.ReadsPerHour+demand.Live.WritesPerHour > 0 {
		return fmt.Sprintf("%s is active, with %.0f reads and %.0f writes an hour", demand.Name, demand.Live.ReadsPerHour, demand.Live.WritesPerHour)
	}
	if input.Policy.UsesForecast() {
		for offset := time.Duration(0); offset < 24*time.Hour; offset += fineStep {
			if instant := input.Now.Add(offset); readForecast(demand.Prediction, instant).Presence >= RegularPresence {
				return fmt.Sprintf("users are expected in %s at %s", demand.Name, formatTime(instant))
			}
		}
	}
	return fmt.Sprintf("%s is idle, and no other region has enough demand to take its lease", demand.Name)
}

func explainRequirement(input *Input, required Requirement, object string) string {
	purpose := "for faster writes"
	switch {
	case required.Urgency == UrgencyRepair:
		purpose = "to restore redundancy"
	case required.ExpectedReads > 0:
		purpose = fmt.Sprintf("for about %.0f reads", required.ExpectedReads)
	case required.Urgency == UrgencyPresent:
		purpose = "to hold a lease"
	}
	return fmt.Sprintf("%s needs %s by %s %s", input.Regions[required.Region].Name, object, formatTime(required.Deadline), purpose)
}

func formatTime(instant time.Time) string { return instant.UTC().Format("Mon 15:04 UTC") }
