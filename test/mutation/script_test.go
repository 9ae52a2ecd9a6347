package mutation

func init() {
	const test, staleReply = "test/protocol:TestScriptWithUndeclaredKeysIsLinearizableThroughMovesAndFailures", "started after a reply"
	// docs/internals/scripts.md explains these rules.
	mutations = append(mutations, []mutation{
		{"script_declares_only_its_keys", test, staleReply, []patch{{"redis/command/script_registry.go", "request.Keys = kv.Keys{All: true}", ""}}},
		{"pending_script_changes_only_its_keys", test, staleReply, []patch{{"redis/command/effects.go", " || spec.mayChangeAnyKey(arguments)", ""}}},
	}...)
}
