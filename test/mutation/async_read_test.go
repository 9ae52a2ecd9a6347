package mutation

func init() {
	const (
		state, waiters, runner = "replication/replica/read_state.go", "replication/replica/async_reads.go", "replication/readjob/async.go"
		forwarder, staleResult = "router/async_forwarder.go", "stale result"
		waitTest               = "TestAsyncReadWaitsForAcknowledgedEntry"
	)
	// docs/internals/routing.md describes the reads without the event loop.
	mutations = append(mutations, []mutation{
		{"12_ticket_index", waitTest, staleRead, []patch{{state, "max(waitIndex, view.appliedIndex)", "view.appliedIndex"}}},
		{"12_ticket_needs_lease", "TestAsyncReadNeedsLease", staleRead, []patch{
			{state, "if !view.lease.IsValid(now) {", "if ticket == nil && !view.lease.IsValid(now) {"},
		}},
		{"12_async_query_id", "TestCommitIndexOfEarlierQueryEndsNoAsyncWait", staleRead, []patch{
			{waiters, "l.items[position].lowerIndex(response)", "l.items[position].waitIndex = response.Index"},
		}},
		{"12_ticket_use", "TestAsyncReadDoesNotWaitForLaterWrites", outage, []patch{{state, "ticket.maxIndex != 0", "false"}}},
		{"12_async_query", "TestAsyncReadDoesNotWaitForSlowHolder", outage, []patch{{waiters, "read.Ticket.maxIndex > s.view.appliedIndex+uint64(s.applyingCount)", "false"}}},
		{"12_async_lease_end", "TestAsyncReadEndsWithItsLease", outage, []patch{{waiters, "input.view.lease.IsValid(q.env.Now)", "true"}}},
		{"async_deadline", "TestAsyncReadMeetsItsDeadlineWhileWorkersStall", outage, []patch{{runner, "isWaiting || read.request.Deadline.Sub(now) < minAsyncTimeLeft", "isWaiting"}}},
		{"async_redirect", "TestAsyncReadIsForwardedAfterReadTimeout", outage, []patch{
			{"router/async_read.go", "op.wasSent, op.prefersLeader, op.failedTarget = true, true, r.self", ""},
		}},
		{"async_reply_route", "TestChangedRouteReachesSenderOfAsyncReads", needlessWork, []patch{{"router/router.go", "r.server.serving.forgetShard(id)", ""}}},
		{"async_reply_expiry", "TestExpiredAttemptGetsNoAsyncReply", needlessWork, []patch{
			{"router/async_server.go", "isExpired(&received, delay)", "isExpired(&received, 0*delay)"},
		}},
		{"async_forward_outcome", "internal/router:TestRefusedAsyncAttemptIsRepeated", "expected a result", []patch{
			{forwarder, "outcome != shard.OutcomeDone && outcome != shard.OutcomeEmpty || reply.Route != nil", "false"},
		}},
		{"async_forward_origin", "internal/router:TestReplyToEarlierBootEndsNoAsyncAttempt", staleResult, []patch{{"router/router.go", "asyncIDBit|r.lastAttemptID>>1", "asyncIDBit"}}},
		{"async_forward_target", "internal/router:TestReplyOfAnotherNodeEndsNoAsyncAttempt", staleResult, []patch{{forwarder, "sent.route.target == message.From && ", ""}}},
		{"async_forward_window", "internal/router:TestAsyncAttemptsKeepToTheWindow", "in flight", []patch{{"router/window.go", "!w.hasQueue && !w.IsFull()", "true"}}},
		{"async_forward_queue", "internal/router:TestAsyncAttemptPassesNoWaitingRead", "has passed", []patch{{"router/window.go", "!w.hasQueue && !w.IsFull()", "!w.IsFull()"}}},
	}...)
}
