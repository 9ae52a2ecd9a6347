package acl

import (
	"bytes"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
)

func FuzzEncodingPreservesRules(f *testing.F) {
	for _, rules := range []string{"on >a ~{a}* %R~b) &c +@read -get", "(~a +get) (%W~b &* +@all) demand-off", "~\xff & ~ nopass", "%R~* ~a %W~*"} {
		f.Add(rules)
	}
	f.Fuzz(func(t *testing.T, rules string) {
		user, err := ApplyRules("", strings.Split(rules, " "), []string{"get"})
		if err != nil {
			t.Skip(err)
		}
		if decoded, err := Decode(user.Encode()); err != nil || decoded.Encode() != user.Encode() {
			t.Errorf("Decode(%q) = %v, %v", user.Encode(), decoded, err)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	user, _ := Decode("~{acme}*\n+@all\n-@admin")
	words := bytes.Fields([]byte("get {acme}channel:1234"))
	command := spec.FindCommand(words[0])
	b.ReportAllocs()
	for b.Loop() {
		if user.Check(command, words).Reason != Allowed {
			b.Fatal("GET was denied")
		}
	}
}
