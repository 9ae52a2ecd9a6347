package fanout_test

import (
	"bufio"
	"fmt"
	"io"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"sunkv/internal/redis/resp"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/tools/devcluster"
	"sunkv/internal/tools/loadgen"
)

const payloadBytes = 200

// BenchmarkDelivery reports the time from PUBLISH in tokyo to each subscriber, less the one-way delay. Every channel has
// subscribers in all regions, and each subscriber gets two messages a second. "excess" ends when the subscriber has read
// the message, and "arrival" when the message reached its socket.
func BenchmarkDelivery(b *testing.B) {
	for _, channelCount := range []int{1, 10, 100, 1000} {
		b.Run(fmt.Sprint("channels=", channelCount), func(b *testing.B) { measureDelivery(b, channelCount) })
	}
}

func formatChannel(index int) string { return fmt.Sprintf("{w%04d}news", index) }

func measureDelivery(b *testing.B, channelCount int) {
	nodes, origin := processcluster.StartCluster(b, devcluster.Options{}).Nodes(), time.Now()
	excess, arrivalExcess := newLatencies(), newLatencies()
	var confirmations sync.WaitGroup
	for index := range *subscriberCount {
		node, channel := nodes[index/channelCount%len(nodes)], formatChannel(index%channelCount)
		subscriber := resptest.Dial(b, node.ClientAddress)
		subscriber.Send("SUBSCRIBE " + channel)
		oneWayDelay := virtualcluster.FindDefaultRoundTrip(nodes[0].Region, node.Region) / 2
		confirmations.Add(1)
		reader := newTimestampReader(b, subscriber.Conn)
		go receiveMessages(reader, channel, confirmations.Done, func(sendTime time.Duration) {
			excess.record(time.Since(origin) - sendTime - oneWayDelay)
			if !reader.arrivalTime.IsZero() {
				arrivalExcess.record(reader.arrivalTime.Sub(origin) - sendTime - oneWayDelay)
			}
		})
	}
	confirmations.Wait()
	runtime.GC()
	publisher, interval := processcluster.NewRedisClient(b, nodes[0]), time.Second/2/time.Duration(channelCount)
	roundCount := int(2 * duration.Seconds())
	for index := range loadgen.PaceRequests(b.Context(), time.Now(), loadgen.NewFixedSchedule(interval, roundCount*channelCount)) {
		if err := publisher.Publish(b.Context(), formatChannel(index%channelCount), fmt.Sprintf("%0*d", payloadBytes, time.Since(origin))).Err(); err != nil {
			b.Fatal(err)
		}
	}
	time.Sleep(time.Second)
	if count, expected := excess.merge().TotalCount(), roundCount**subscriberCount; count != int64(expected) {
		b.Fatalf("%d messages arrived in order, expected %d", count, expected)
	}
	excess.report(b, "excess")
	arrivalExcess.report(b, "arrival")
}

// receiveMessages allocates nothing per message, since a garbage collection here would count as delay. It ends at a
// message that is repeated or out of order.
func receiveMessages(connection io.Reader, channel string, onConfirmed func(), onMessage func(sendTime time.Duration)) {
	_, err := resptest.ReadReply(bufio.NewReader(connection))
	onConfirmed()
	message := resp.AppendStrings(nil, "message", channel, strings.Repeat("0", payloadBytes))
	for previous := 0; err == nil; {
		_, err = io.ReadFull(connection, message)
		sendTime, _ := strconv.Atoi(string(message[len(message)-18 : len(message)-2]))
		if err != nil || sendTime <= previous {
			return
		}
		previous = sendTime
		onMessage(time.Duration(sendTime))
	}
}
