package blackbox

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// jobScript also stores results that depend on the entry's version, so that replicas differ if their binaries disagree.
const jobScript = `local job = redis.call('INCR', KEYS[1])
redis.call('HSET', KEYS[2], job, cjson.encode({job = job}))
redis.call('SADD', KEYS[3], job)
redis.call('ZADD', KEYS[4], job, job)
local isFixed, index, count = false, 0, 0
if count == 0 then count = count + 1 end
redis.call('INCR', KEYS[5])
while (isFixed and 5 or index) < 3 do index = index + 1 end
redis.call('SET', KEYS[6], redis.call('SRANDMEMBER', KEYS[3]) .. ' ' .. redis.call('SRANDMEMBER', KEYS[3]) .. ' ' .. math.random(1e6), 'PX', 100)
redis.call('RPUSH', KEYS[7], redis.call('GET', KEYS[6]))
return job`

// jobQueue is the only writer of keys of every data type in one shard. Each job is one block with ONCE, so the number of jobs
// determines every reply and the state.
type jobQueue struct {
	*run
	shardName string
	// finishedCount is the number of acknowledged jobs.
	finishedCount atomic.Int64
}

func formatJobKeys(shardName, template string) []string {
	return strings.Fields(strings.ReplaceAll(template, "@", "{"+shardName+"}job-"))
}

func formatJobElement(job int) string { return strconv.Itoa(job) + strings.Repeat(".", job%150) }

// newJob returns the commands of a job, and their expected replies.
func (q *jobQueue) newJob(job int) (commands [][]string, expected []string) {
	number, id, element := strconv.Itoa(job), fmt.Sprint(job, "-1"), formatJobElement(job)
	addCommand := func(template string, replies ...string) {
		commands, expected = append(commands, formatJobKeys(q.shardName, template)), append(expected, replies...)
	}
	commands = append(commands, formatJobKeys(q.shardName, "ONCE @count "+number))
	if job == 1 {
		addCommand("XGROUP CREATE @log workers 0 MKSTREAM", "OK")
	}
	addCommand("RPUSH @waiting "+element, "1")
	addCommand("LMOVE @waiting @done LEFT RIGHT", element)
	addCommand("XADD @log "+id+" job "+number, id)
	addCommand("XREADGROUP GROUP workers first STREAMS @log >", formatJobKeys(q.shardName, "@log "+id+" job "+number)...)
	addCommand("XCLAIM @log workers second 0 "+id+" JUSTID", id)
	addCommand(fmt.Sprint("XACK @log workers ", job-1, "-1"), strconv.Itoa(min(job-1, 1)))
	addCommand("7 @count @hash @set @sorted @loops @sample @samples", number)
	commands[len(commands)-1] = slices.Insert(commands[len(commands)-1], 0, "EVAL", jobScript)
	return wrapInBlock(commands...), expected
}

// retryCommands returns the reply to the last command, from random nodes. It records nothing in the history.
func (q *jobQueue) retryCommands(random *rand.Rand, commands [][]string) (values []string, err error) {
	o := &operation{Commands: commands}
	err = waitUntil(func() error {
		if !(&run{cluster: q.cluster, start: q.start}).execute(choose(random, q.nodes), o) && o.Outcome != undocumented {
			return fmt.Errorf("no answer: %.300v", o)
		}
		return nil
	})
	if err == nil && o.Error != "" {
		err = fmt.Errorf("undocumented error: %s", o.Error)
	}
	return o.Values, err
}

// startClient also repeats each job, which another binary may then answer from its stored reply.
func (q *jobQueue) startClient() {
	q.repeat(10*time.Millisecond, never, func(random *rand.Rand) {
		job := int(q.finishedCount.Load()) + 1
		commands, expected := q.newJob(job)
		for range 2 {
			if values, err := q.retryCommands(random, commands); err != nil || !slices.Equal(values, expected) {
				q.t.Errorf("job %d returned %q and %v, expected %q", job, values, err, expected)
			}
			q.finishedCount.Store(int64(job))
		}
	})
}

// waitForJobs returns once count further jobs are acknowledged.
func (q *jobQueue) waitForJobs(count int64) error {
	expectedCount := q.finishedCount.Load() + count
	return waitUntil(func() error {
		if finishedCount := q.finishedCount.Load(); finishedCount < expectedCount {
			return fmt.Errorf("%d jobs have finished, expected %d", finishedCount, expectedCount)
		}
		return nil
	})
}

// verifyState requires the shard of the given name to have the state after one job, which is not before minJob.
func (q *jobQueue) verifyState(shardName string, minJob int64) error {
	var commands [][]string
	for template := range strings.SplitSeq("GET @count,HLEN @hash,SCARD @set,ZCARD @sorted,XLEN @log,LLEN @samples,XPENDING @log workers,LRANGE @done 0 -1", ",") {
		commands = append(commands, formatJobKeys(shardName, template))
	}
	values, err := q.retryCommands(q.newRandom(), wrapInBlock(commands...))
	if err != nil {
		return err
	}
	lastJob, _ := strconv.Atoi(values[0])
	expected := append(slices.Repeat(values[:1], 6), "1", values[0]+"-1", values[0]+"-1", "second", "1")
	for job := 1; job <= lastJob; job++ {
		expected = append(expected, formatJobElement(job))
	}
	if int64(lastJob) < minJob || !slices.Equal(values, expected) {
		return fmt.Errorf("shard %s has the state %.20q, expected %.20q with at least %d jobs", shardName, values, expected, minJob)
	}
	return nil
}
