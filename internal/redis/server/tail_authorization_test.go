package server_test

import "testing"

func TestTailOfTheDefaultUserPreventsAChangeOfUser(t *testing.T) {
	admin, _ := startServerWithUser(t)
	admin.Expect("ACL SETUSER other on nopass", "+OK")
	admin.Expect("XTAIL tag BLOCK 0 STREAMS {private}s 0", "+OK")
	admin.Expect("AUTH other any", "-ERR a connection with subscriptions or XTAIL cannot change its user...")
	admin.Expect("RESET", "+RESET")
	admin.Expect("AUTH other any", "+OK")
}
