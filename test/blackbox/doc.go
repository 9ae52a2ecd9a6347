// Package blackbox checks the documented promises of the sunkv binary from outside. It imports no product package,
// and uses only the Redis protocol, the command line and signals.
//
// TestPromises records every request and reply while shards move and nodes fail, and passes the history to the
// checkers. The other tests show that each checker rejects a corrupted history.
package blackbox
