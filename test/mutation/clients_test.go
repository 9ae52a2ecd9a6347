package mutation

func init() {
	const (
		server, markTest = "internal/redis/server:", "internal/redis/command:TestLoggedWatchMarksKeepTheirEffectAndAreThenDeleted"
		librariesFile    = "redis/server/libraries.go"
	)
	// journal/client-contract.md explains these rules.
	mutations = append(mutations, []mutation{
		{"shared_watch", server + "TestWatchOfASharedConnectionIsRefused", "expected an error", []patch{{librariesFile, ".AllowSharedWatch", ".Policy == \"\""}}},
		{"constant_slot_map", server + "TestSharedConnectionGetsAConstantSlotMap", "balancer", []patch{{librariesFile, `{"ioredis", `, "{"}}},
		{"monotonic_pause", server + "TestStepOfTheWallClockIsNoPause", "UNAVAILABLE", []patch{
			{"redis/server/pause.go", "now := d.clock.Now()\n\tif d.measureGap", "now := mono.Time(1 + d.clock.WallTime().UnixNano())\n\tif d.measureGap"},
			{"redis/server/pause.go", "now := d.clock.Now()\n\tif gap", "now := mono.Time(1 + d.clock.WallTime().UnixNano())\n\tif gap"},
			{"redis/server/pause.go", "merged.endedAt = d.clock.Now()", "merged.endedAt = now"},
		}},
		{"early_watch_mark_purge", markTest, "expected -UNAVAILABLE", []patch{{"redis/command/watch_mark.go", " || txn.Version() < 5", ""}}},
	}...)
}
