package simulator

import "fmt"

// maxAddedHostCount bounds the hosts that join during a run.
const maxAddedHostCount = 2

// startAddressReuse stops a node and gives its address to a new node, or to a restarted one. The stopped node returns on
// its intact disk at another address.
func (s *simulation) startAddressReuse(f *fault) {
	f.targets = f.targets[:1]
	s.startCrash(f)
	stopped, successor := f.targets[0], pickRandom(s, s.hosts)
	if len(s.hosts) < s.plan.RegionCount*s.plan.NodesPerRegion+maxAddedHostCount && s.drawChance(0.6) {
		successor = s.addHost(stopped.regionIndex)
	} else {
		s.stopIfRunning(successor)
	}
	s.coverage["address_reuse"]++
	address := stopped.machine.Description.PeerAddress
	stopped.machine.Description.PeerAddress = fmt.Sprint("address", s.coverage["address_reuse"])
	successor.machine.Description.PeerAddress = address
	for index := range s.joinAddresses {
		s.joinAddresses[index] = s.hosts[index].machine.Description.PeerAddress
	}
	if successor.process == nil {
		s.startProcess(successor)
	} else {
		s.startIfAllowed(successor)
	}
}
