package replica

import "sunkv/internal/platform/cpucache"

// These plans name the memory that the events of a busy shard use.
var (
	// StepPlan precedes Step and Propose, and FinishPlan precedes FinishLogWrite and FinishApply. Both cover Process.
	StepPlan   = newReplicaPlan("raw.*.*", "deferred.responses.Type", "deferred.responses.Index", "unapplied", "log.cache.Term")
	FinishPlan = newReplicaPlan()
	// LogWritePlan precedes AddTo, and ResponsePlan precedes FinishLogWrite.
	LogWritePlan = cpucache.NewPlan[LogWrite]("Write.Entries.Index", "Write.Entries.Data")
	ResponsePlan = cpucache.NewPlan[LogWrite]("Write.Entries.Index", "responses.Type", "responses.Term", "responses.Entries.Data")
	// ApplyPlan precedes ApplyTask.Run, and ResultPlan precedes FinishApply.
	ApplyPlan  = cpucache.NewPlan[ApplyTask]("entries.write.Payload", "state.Sessions", "state.Config.Settings")
	ResultPlan = cpucache.NewPlan[ApplyTask]("entries", "state", "results.result")
)

func newReplicaPlan(paths ...string) *cpucache.Plan[Replica] {
	return cpucache.NewPlan[Replica](append(paths,
		"state", "peers", "log.summaries", "grantor.*", "holder.*.*", "evaluation.Lease", "leadership", "requests.proposed")...)
}
