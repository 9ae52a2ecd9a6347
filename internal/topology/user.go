package topology

// User is a stored user of the client port.
type User struct {
	Name string
	// Rules is in the format of package acl.
	Rules string
	// CreationVersion distinguishes the user from a deleted one of the same name.
	CreationVersion uint64
}

// UserEdit changes the rules of all users, by name. It may run several times, on different versions, so it must be idempotent.
type UserEdit func(rulesByName map[string]string) error
