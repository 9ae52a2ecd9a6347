package mutation

func init() {
	const file = "control/redundancy/unverifiable_id.go"
	mutations = append(mutations, []mutation{
		{"abandon_without_quorum", "internal/testing/simulator:TestInterruptedReplacements", "needed voter", []patch{
			{file, "if err == nil && c.isUnverifiable() {", "if c.isUnverifiable() {"},
		}},
		{"abandon_after_promotion", "internal/node/services:TestUnverifiableNodeThatBecomesAVoterKeepsItsID", "no reachable leader", []patch{
			{file, "if c.hasOtherVoters(held, checkedConfigs[held.Id]) {", "if false {"},
		}},
	}...)
}
