package mutation

func init() {
	const (
		pubsub, server = "internal/pubsub:", "internal/redis/server:"
		orderFile      = "redis/pipeline/topic_order.go"
		wrongMessages  = `received \d+ of \d+ messages`
	)
	mutations = append(mutations, []mutation{
		{"message_retransmission", pubsub + "TestCutLinkWithoutHeartbeatsLosesNoMessage", "received .* of 24 messages", []patch{
			{"pubsub/outbox.go", "stream.sentCount, stream.sentBytes, stream.hasGap = 0, 0, false", ""},
		}},
		{"message_forwarder", pubsub + "TestNodeThatReachesOnlyItsRegionLosesNoMessage", wrongMessages, []patch{
			{"pubsub/routing.go", "!isDirect && !p.needsForwarder", "!isDirect"},
		}},
		{"message_relay_transfer", pubsub + "TestFailedRelayLosesNoMessageThatItHasNotReceived", wrongMessages, []patch{
			{"pubsub/relay.go", "s.outbox.transferMessages(current, chosen)", ""},
		}},
		{"message_for_silent_node", pubsub + "TestPausesBesideACutLinkLoseNoMessage", wrongMessages, []patch{
			{"pubsub/directory.go", "isMatch && !entry.session.isEnded", "isMatch && d.isActive(entry.session)"},
		}},
		{"message_directory_replacement", pubsub + "TestPausesBesideACutLinkLoseNoMessage", wrongMessages, []patch{
			{"pubsub/query.go", "reply.IsIncomplete = true", ""},
		}},
		{"message_of_previous_boot", pubsub + "TestRestartedNodeDeliversNoMessageOfItsPreviousBoot", wrongMessages, []patch{
			{"pubsub/receiver.go", "boots[index] == uint64(r.BootID)", "true"},
		}},
		{"subscription_before_join", pubsub + "TestSubscriberOfAJoiningNodeLosesNoMessage", "of 24 messages", []patch{
			{"pubsub/registrar.go", "r.Loop.Now() < r.joinDeadline", "false"},
		}},
		{"message_backlog_retention", pubsub + "TestBacklogOnASlowLinkOutlastsTheRetentionTime", wrongMessages, []patch{
			{"pubsub/outbox.go", "max(stream.messages[0].queueTime, stream.answerTime)", "stream.messages[0].queueTime"},
		}},
		{"subscription_follows_write", server + "TestUnsubscribeFollowsAnEarlierWriteOfItsShard", "before DEL", []patch{
			{orderFile, "(queue.hasRequestBefore(sequence)", "(isQuery && queue.hasRequestBefore(sequence)"},
		}},
		{"subscription_reservation", server + "TestSustainedResubscriptionsGetEveryMessageInTime", "the last round took", []patch{
			{orderFile, "command.Reserve(added)", ""},
		}},
		{"subscription_collects_early", server + "TestSubscriptionGetsTheMessageThatALaterWriteCauses", "response", []patch{
			{"redis/pipeline/shard_queue.go", "q.subscriptions[0].startCollecting()", ""},
		}},
		{"subscription_skips_own_message", server + "TestSubscriptionGetsTheMessageThatALaterWriteCauses", `"own"`, []patch{
			{"redis/subscription/fanout.go", "message.CommandNumber < start.commandNumber", "false"},
		}},
		{"subscription_end_releases_messages", server + "TestNoMessageFollowsTheEndOfItsSubscription", `second`, []patch{
			{"redis/subscription/fanout.go", "p.releaseEarlierMessages(target, lastCommandNumber)", ""},
		}},
	}...)
}
