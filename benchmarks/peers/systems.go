package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const replicaCount = 3

func newRESPSystem(processes *processGroup) *system {
	return &system{processes: processes, partitionCount: len(processes.commands), connect: func(partition int) (connection, error) {
		return dialRESP(formatAddress(partition, 0))
	}}
}

// startSunkv runs three regions of one node, with default settings.
func startSunkv(processes *processGroup, command string) (*system, error) {
	var peers []string
	for server := range replicaCount {
		peers = append(peers, formatAddress(server, 2))
	}
	for server := range replicaCount {
		region := fmt.Sprint("region", server)
		err := processes.start(nil, command, "node", "--region", region, "--data-dir", processes.formatPath(region), "--join", strings.Join(peers, ","),
			"--client-address", formatAddress(server, 0), "--admin-address", formatAddress(server, 1), "--peer-address", peers[server])
		if err != nil {
			return nil, err
		}
	}
	for server := range replicaCount {
		if output, err := exec.Command(command, "init", "--admin", formatAddress(server, 1)).CombinedOutput(); err != nil {
			return nil, fmt.Errorf("init: %w: %s", err, output)
		}
	}
	return newRESPSystem(processes), nil
}

// startEtcd runs three members. Its garbage collector, snapshots and batches are set to trade memory for CPU.
func startEtcd(processes *processGroup) (*system, error) {
	var members []string
	for server := range replicaCount {
		members = append(members, fmt.Sprintf("m%d=http://%s", server, formatAddress(server, 2)))
	}
	var clients []*clientv3.Client
	for server := range replicaCount {
		name, clientURL, peerURL := fmt.Sprint("m", server), "http://"+formatAddress(server, 0), "http://"+formatAddress(server, 2)
		err := processes.start([]string{"GOGC=800"}, "etcd", "--name", name, "--data-dir", processes.formatPath(name),
			"--initial-cluster", strings.Join(members, ","), "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-client-http-urls", "http://"+formatAddress(server, 1),
			"--log-level", "error", "--warning-unary-request-duration", "1m", "--warning-apply-duration", "1m",
			"--quota-backend-bytes", "8000000000", "--snapshot-count", "100000", "--backend-batch-limit", "100000")
		if err != nil {
			return nil, err
		}
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{clientURL}, Logger: zap.NewNop()})
		if err != nil {
			return nil, err
		}
		processes.closers = append(processes.closers, client)
		clients = append(clients, client)
	}
	leader := 0
	err := retry(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		leader = (leader + 1) % replicaCount
		status, err := clients[leader].Status(ctx, clients[leader].Endpoints()[0])
		if err == nil && status.Leader != status.Header.MemberId {
			return errors.New("no member leads")
		}
		return err
	})
	return &system{processes: processes, partitionCount: replicaCount, firstServer: leader, connect: func(partition int) (connection, error) {
		return etcdConnection{clients[partition]}, nil
	}}, err
}

// startKvrocks runs one server without replication, with synced writes and a cache that holds all data.
func startKvrocks(processes *processGroup) (*system, error) {
	path := processes.formatPath("kvrocks.conf")
	config := fmt.Sprintf("bind 127.0.0.1\nport %s\ndir %s\nworkers %d\nrocksdb.block_cache_size 2048\nrocksdb.write_options.sync yes\n",
		formatPort(0, 0), processes.formatPath("data"), *coresPerServer)
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		return nil, err
	}
	err := processes.start(nil, "kvrocks", "-c", path)
	return newRESPSystem(processes), err
}

// startValkey runs one server in memory only. It is the ceiling, and no peer for writes.
func startValkey(processes *processGroup) (*system, error) {
	err := processes.start(nil, "valkey-server", "--bind", "127.0.0.1", "--port", formatPort(0, 0), "--save", "", "--dir", processes.directory)
	return newRESPSystem(processes), err
}
