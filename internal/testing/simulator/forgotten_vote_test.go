package simulator

import "testing"

// This seed elects two leaders in one term if a candidate counts a vote before the voter's write sequence is durable.
func TestForgottenVoteSeed(t *testing.T) {
	if err := Run(Options{Seed: 68710427}).Err; err != nil {
		t.Fatal(err)
	}
}
