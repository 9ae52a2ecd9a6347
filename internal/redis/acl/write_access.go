package acl

import "slices"

// MayWrite reports whether u may run some write command of commandNames on key.
func (u *User) MayWrite(key []byte, commandNames []string) bool {
	return slices.ContainsFunc(u.selectors, func(candidate *selector) bool {
		m := matcher{selector: candidate}
		return m.allowsKey(key, writeAccess, false) && slices.ContainsFunc(commandNames, func(name string) bool {
			return HasCategory(name, "write") && candidate.allowsCommand(name)
		})
	})
}
