package survey_test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
)

const pipelineDepth = 16

// sendFunc runs requests in order, and returns the replies of their commands. An error reply is an error.
type sendFunc func(requests []request) (replies []any, elapsed time.Duration, err error)

var clientLibraries = []struct {
	name    string
	connect func(*testing.B, server) sendFunc
}{{"go", connectGoClient}, {"ioredis", connectIORedis}}

// connectGoClient has one request in flight. The peers lack ONCE, so they get go-redis, on which sunkv's client is built.
func connectGoClient(b *testing.B, target server) sendFunc {
	var connection interface {
		redis.Cmdable
		Close() error
	}
	if target.name == sunkvName {
		var err error
		connection, err = client.New(client.Options{Regions: [][]string{{target.address}}})
		failOnError(b, err)
	} else {
		connection = redis.NewClient(&redis.Options{Addr: target.address, ReadTimeout: time.Minute})
	}
	b.Cleanup(func() { _ = connection.Close() })
	return func(requests []request) (replies []any, elapsed time.Duration, err error) {
		for _, commands := range requests {
			pipeline := connection.Pipeline()
			if commands[0][0] == "MULTI" {
				pipeline, commands = connection.TxPipeline(), commands[1:len(commands)-1]
			}
			var results []*redis.Cmd
			for _, words := range commands {
				arguments := make([]any, len(words))
				for index, word := range words {
					arguments[index] = word
				}
				results = append(results, pipeline.Do(b.Context(), arguments...))
			}
			start := time.Now()
			_, _ = pipeline.Exec(b.Context()) // Each result has its own error.
			elapsed += time.Since(start)
			for _, result := range results {
				if err := result.Err(); err != nil && !errors.Is(err, redis.Nil) {
					return nil, 0, err
				}
				replies = append(replies, result.Val())
			}
		}
		return replies, elapsed, nil
	}
}

// connectIORedis has pipelineDepth requests in flight.
func connectIORedis(b *testing.B, target server) sendFunc {
	process := exec.Command("node", "ioredis.js", target.address, strconv.Itoa(pipelineDepth))
	process.Stderr = os.Stderr
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	failOnError(b, errors.Join(inputErr, outputErr))
	startProcess(b, process)
	encoder, decoder := json.NewEncoder(input), json.NewDecoder(output)
	return func(requests []request) ([]any, time.Duration, error) {
		var result struct {
			Replies []any
			Elapsed time.Duration
			Error   string
		}
		err := errors.Join(encoder.Encode(requests), decoder.Decode(&result))
		if result.Error != "" {
			err = errors.New(result.Error)
		}
		return result.Replies, result.Elapsed, err
	}
}
