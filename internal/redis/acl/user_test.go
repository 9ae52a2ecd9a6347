package acl

import (
	"strings"
	"testing"
)

func TestSelectorsSurviveASplitAtSpaces(t *testing.T) {
	for _, rules := range [][]string{
		{"(~a) +get)"},
		{"(~a) &b) -@all)", "(~c +get)", "~d)", "+get"},
		{"(~a)", "~b)", "(~c) +get)"},
	} {
		expected, err := ApplyRules("", rules, []string{"get"})
		if err != nil {
			t.Fatal(err)
		}
		words := strings.Fields(expected.Encode())
		if actual, err := ApplyRules("", words, []string{"get"}); err != nil || actual.Encode() != expected.Encode() {
			t.Errorf("ApplyRules(%q) = %v, %v, expected %q", words, actual, err, expected.Encode())
		}
	}
}
