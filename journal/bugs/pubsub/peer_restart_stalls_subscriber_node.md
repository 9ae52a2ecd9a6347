# A peer's failure put a node with many subscriptions into a livelock

Status: fixed

A duplicate of [many_subscriptions_block_event_loop](many_subscriptions_block_event_loop.md). With 500,000 subscriptions, the longest gap between writes fell from over 44 s to 0.1 s.
