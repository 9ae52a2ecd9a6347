package topology

import (
	"fmt"
	"regexp"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// ValidateName returns an error about subject unless name can be that of a node or a region.
func ValidateName(subject, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s is %.200q: expected 1 to 63 letters, digits, dots, hyphens and underscores", subject, name)
	}
	return nil
}
