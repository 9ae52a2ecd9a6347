package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"sunkv/internal/testing/testwait"
)

func TestValidate(t *testing.T) {
	for _, test := range []struct {
		change        func(*Config)
		expectedError string
	}{
		{func(*Config) {}, ""},
		{func(c *Config) { c.Region = "a/b" }, `--region is "a/b"`},
		{func(c *Config) { c.JoinAddresses = []string{"host"} }, `--join is "host"`},
		{func(c *Config) { c.ClientAddress = "7000" }, `--client-address is "7000"`},
		{func(c *Config) { c.ClientAddress = "192.0.2.1:7000" }, "--insecure"},
		{func(c *Config) { c.AdminAddress = ":7001" }, "--insecure"},
		{func(c *Config) { c.PeerAddress = "db.example.com:7002" }, "--insecure"},
		{func(c *Config) { c.PeerAddress, c.IsInsecure = "192.0.2.1:7002", true }, ""},
		{func(c *Config) { c.PeerAddress, c.CertsDirectory = "0.0.0.0:7002", "certs" }, "--advertise-host"},
		{func(c *Config) { c.PeerAddress, c.CertsDirectory, c.AdvertiseHost = ":7002", "certs", "db.example.com" }, ""},
		{func(c *Config) { c.CacheMiB = 0 }, "--cache-mib is 0"},
		{func(c *Config) { c.PeerProxy = "proxy" }, `--peer-proxy is "proxy"`},
	} {
		config := Config{
			Name: "tokyo-1", Region: "tokyo", DataDirectory: "data", CacheMiB: 512, MaxConnections: 1, CommandDeadline: time.Second,
			ClientAddress: "127.0.0.1:0", AdminAddress: "localhost:0", PeerAddress: "[::1]:0",
		}
		test.change(&config)
		err := config.validate()
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v gave %v, expected %q", config, err, test.expectedError)
		}
	}
}

func TestGCPercentFollowsLiveHeap(t *testing.T) {
	if !enterOwnProcess(t) {
		return
	}
	t.Setenv("GOGC", "")
	debug.SetMemoryLimit(1 << 30)
	LimitMemory(minCacheMiB << 20)
	collectAndReadPercent := func() uint64 {
		runtime.GC()
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	ballast := make([]*byte, 2*minHeapGrowthBytes/8)
	testwait.Until(t, "GOGC is 100 for a large heap of pointers", func() bool { percent := collectAndReadPercent(); return percent >= 95 && percent <= 100 })
	runtime.KeepAlive(ballast)
	unscannedBallast := make([]byte, 2*minHeapGrowthBytes)
	testwait.Until(t, "GOGC is 50 for a large heap without pointers", func() bool { percent := collectAndReadPercent(); return percent >= 47 && percent <= 50 })
	runtime.KeepAlive(unscannedBallast)
	testwait.Until(t, "GOGC rises for a small heap", func() bool { return collectAndReadPercent() > 500 })
}
