package clusterstate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"sunkv/internal/topology"
)

// maxUserBytes limits the names and rules of all users, which every node receives after each change.
const maxUserBytes = 512 << 10

// EditUsers applies edit to the users of the next version.
func (e *Editor) EditUsers(edit topology.UserEdit) error {
	rulesByName, creationVersions := make(map[string]string), make(map[string]uint64)
	for _, user := range e.Next.Users {
		rulesByName[string(user.Name)], creationVersions[string(user.Name)] = string(user.Rules), user.CreationVersion
	}
	if err := edit(rulesByName); err != nil {
		return err
	}
	users, byteCount := make([]*User, 0, len(rulesByName)), 0
	for _, name := range slices.Sorted(maps.Keys(rulesByName)) {
		users = append(users, &User{Name: []byte(name), Rules: []byte(rulesByName[name]), CreationVersion: cmp.Or(creationVersions[name], e.Next.Version)})
		byteCount += len(name) + len(rulesByName[name])
	}
	if byteCount > maxUserBytes {
		return fmt.Errorf("%w: the names and rules of all users would take %d bytes, and the limit is %d", ErrInvalid, byteCount, maxUserBytes)
	}
	e.Next.Users, e.Next.UsersVersion = users, e.Next.Version
	return nil
}
