package node

import (
	"errors"
	"os"
	"path/filepath"
)

// summingClientFileName is the file in the data directory that keeps server.Config.HasSummingClient, since a client's slot map outlives a restart.
const summingClientFileName = "refuse-plain-dbsize"

func (c *Config) hasSummingClient() bool {
	_, err := os.Stat(filepath.Join(c.DataDirectory, summingClientFileName))
	return err == nil
}

func (c *Config) storeSummingClient() error {
	if err := os.WriteFile(filepath.Join(c.DataDirectory, summingClientFileName), nil, 0o600); err != nil {
		return err
	}
	directory, err := os.Open(c.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
