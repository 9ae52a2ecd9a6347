package acl

import (
	"maps"
	"slices"
	"testing"
)

func TestNewRulesNameOnlyKnownSubcommands(t *testing.T) {
	commandNames := slices.Collect(maps.Keys(subcommandsByContainer))
	for _, container := range commandNames {
		for _, rule := range []string{"-" + container + "|set-user", "+" + container + "|", "(+" + container + "|help|help)"} {
			if _, err := ApplyRules("", []string{rule}, commandNames); err == nil {
				t.Errorf("the rule %q is accepted, expected an error", rule)
			}
		}
		if _, err := ApplyRules("", []string{"-" + container + "|HELP"}, commandNames); err != nil {
			t.Errorf("a denial of %s|HELP is refused: %v", container, err)
		}
	}
}

func TestStoredRuleWithUnknownSubcommandStillLoads(t *testing.T) {
	const stored = "on\nresetchannels\n-@all\n+acl\n-acl|set-user"
	user, err := ApplyRules(stored, []string{"-acl|setuser"}, []string{"acl"})
	if expected := stored + "\n-acl|setuser"; err != nil || user.Encode() != expected {
		t.Fatalf("ApplyRules returned %v and %v, expected the rules %q", user, err, expected)
	}
}
