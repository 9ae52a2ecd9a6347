// Package hugepages puts the Go heap on transparent huge pages. In a virtual machine, that halves the time of a cache miss.
package hugepages
