package mutation

func init() {
	mutations = append(mutations, mutation{"unshared_pop_window", "TestShardsOfALeaderShareTheBoundOnUnexpectedlyLargePops", "the results have", []patch{
		{"replication/replica/work_window.go", "const maxPopWindowShareCount = 16", "const maxPopWindowShareCount = 2"},
	}})
}
