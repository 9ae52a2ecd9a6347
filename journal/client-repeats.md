# Repeats, cancellation and trimmed entries in clients

## Map arguments

go-redis flattens a map in random order, so 55 of 100 identical calls with `WithToken` got `EXECABORT`. The docs then advised a new token.

| Option | Verdict |
| --- | --- |
| Sort the pairs in the Go client | It cannot tell a map from a slice, so it would reorder a stream entry's fields. Other languages gain nothing. |
| Drop the fingerprint | A reused token would silently lose a write. |
| Sum the hashes of the pairs in the shard | Chosen. A token stored before an upgrade still matches by the old fingerprint. |

That was not enough for `MSET`: the client passes the first key to `ONCE`, and it varied too. The fingerprint now leaves `ONCE` out.

## Marshaling

go-redis calls `MarshalBinary` while it writes, and returns its error like a network error. The client now calls it first, and once, so that a
marshaler with unstable output cannot make a retry differ from the first attempt.

## Cancellation

go-redis turns a context's deadline into a socket deadline, and ignores cancellation. Returning early from a goroutine would leak the connection of
`XREAD BLOCK 0` forever. Slicing the wait still delays the return, and skips entries after `$`. Closing the connection is the only clean end, and go-redis
closes only whole clients. The pool therefore holds one go-redis client per connection. This ends every command, not only `XRead`.

## Trimmed entries

A client can see that its last id is gone, but not whether a later one went too. With `MAXLEN 1`, or a consumer that trims what it has read, that check
would always fail. A stream now stores its last trimmed id, and `XREAD TRIMMED ERROR` compares within the read. A trim of several entries costs one more seek.
Trims from before an upgrade are not recorded.

## JedisCluster

Neither Debian nor conda-forge packages Jedis, so it was not run. Its `ClusterCommandExecutor` sends a command again after any connection error, which includes
its socket timeout of 2 s, and returns other error replies than redirections. `TestDefaultDeadlinePreventsJedisResends` models that, and duplicates an `INCR`
under the old deadline of 2.5 s. The default is now 1.8 s. The price is that a request which needs 1.8 to 2.5 s, as early in a failover, gets an error instead of an answer.
A deadline chosen by `CLIENT SETINFO` would avoid that price, but is unsafe for any client that does not announce itself. No deadline prevents a resend after a disconnect.
