package membership

import (
	"fmt"
	"slices"

	"sunkv/internal/control/membership/clusterstate"
)

// DescribeWitnessWait returns why this drained node must not leave yet, or "".
func (s *Service) DescribeWitnessWait() string { return s.maintenance.witnessWait }

// checkWitnessWait reports whether this drained node must stay. After a wait it stays for one more check, in which the
// nodes replace their silent witness.
func (s *Service) checkWitnessWait() bool {
	previous := s.maintenance.witnessWait
	s.maintenance.witnessWait = s.findWitnessWait()
	return previous != "" || s.maintenance.witnessWait != ""
}

// findWitnessWait looks for a node that needs this one for half of its witnesses. Without that half, it could neither
// change them nor restart, until an operator gives up the silent one.
func (s *Service) findWitnessWait() string {
	for _, id := range s.layout.ListNeighbors(s.self) {
		subject := s.layout.State.FindMember(id)
		witnesses := s.layout.ListWitnesses(subject)
		if !slices.Contains(witnesses, s.config.Self.ID) {
			continue
		}
		stayingCount, silentName := 0, ""
		for _, witness := range witnesses {
			if member := s.layout.State.FindMember(witness); witness != s.config.Self.ID && s.Health(witness).IsSilent() && !s.IsHeardByPeer(witness) {
				silentName = member.Name
			} else if clusterstate.IsActive(member) {
				stayingCount++
			}
		}
		if silentName != "" && 2*stayingCount < len(witnesses) {
			return fmt.Sprintf("node %s needs it as a witness while node %s is silent: start that node, or wait for its repair", subject.Name, silentName)
		}
	}
	return ""
}
