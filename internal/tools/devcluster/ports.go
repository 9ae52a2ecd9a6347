package devcluster

import (
	"fmt"
	"os"
)

// portRange includes both ends.
type portRange struct{ first, last int }

func (r portRange) countPorts() int { return r.last - r.first + 1 }

// readEphemeralPorts returns the ports that the kernel gives to outgoing connections.
func readEphemeralPorts() (ephemeral portRange) {
	content, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has the file.
	if _, err := fmt.Sscan(string(content), &ephemeral.first, &ephemeral.last); err != nil {
		return portRange{32768, 65535}
	}
	return ephemeral
}

// chooseCandidatePorts returns at least portCount ports for nodes. If possible they are not ephemeral, because an
// outgoing connection could take the port of a node that is starting or down.
func chooseCandidatePorts(ephemeral portRange, portCount int) portRange {
	const preferredCount = 5000
	candidates := []portRange{
		{20000, ephemeral.first - 1}, {10000, ephemeral.first - 1}, {ephemeral.last + 1, 65535}, {1024, ephemeral.first - 1},
	}
	for _, minCount := range []int{max(preferredCount, portCount), portCount} {
		for _, candidate := range candidates {
			if candidate.countPorts() >= minCount {
				return candidate
			}
		}
	}
	return portRange{20000, 65535}
}
