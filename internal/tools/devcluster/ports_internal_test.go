package devcluster

import "testing"

func TestCandidatePortsAvoidTheEphemeralRange(t *testing.T) {
	for _, ephemeral := range []portRange{{32768, 60999}, {49152, 65535}, {16384, 65535}, {10000, 65535}, {1024, 60999}} {
		for _, portCount := range []int{30, 4000} {
			chosen := chooseCandidatePorts(ephemeral, portCount)
			if chosen.countPorts() < portCount || chosen.first <= ephemeral.last && chosen.last >= ephemeral.first {
				t.Errorf("chose %v for %d ports beside the ephemeral range %v", chosen, portCount, ephemeral)
			}
		}
	}
	if chosen := chooseCandidatePorts(portRange{1024, 65535}, maxNodeCount*portsPerNode); chosen.countPorts() < maxNodeCount*portsPerNode {
		t.Errorf("chose %v although all ports are ephemeral: expected ports for %d nodes", chosen, maxNodeCount)
	}
}
