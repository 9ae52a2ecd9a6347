package staging

import (
	"cmp"
	"slices"

	"sunkv/internal/replication/bandwidth"
	"sunkv/internal/topology"
)

const (
	// maxStripedBytes bounds all stripes of a node, which wait in memory until those before them are written.
	maxStripedBytes = 8 << 20
	// minStripeBytes keeps a stripe's overlap of an eighth larger than a few records.
	minStripeBytes = 32 << 10
	// maxStripeOverlapBytes covers the writes that one source has applied and another has not, which shift the offsets.
	maxStripeOverlapBytes = 16 << 10
	// maxStripedQueueLength is the number of transfers in a class from which they fill every link without stripes.
	maxStripedQueueLength = 16
	// maxStripedTimeShare is the share of one source's time that stripes must undercut.
	maxStripedTimeShare = 0.8
	// minRestripedRoundTrips is the remaining duration from which a stream that has become urgent gives way to stripes.
	minRestripedRoundTrips = 4
)

// stripe is a range of an urgent first pass, which one source sends while others send the rest. Its records are given
// by byte offsets, because the receiver knows no keys yet. A transfer of its own carries it, which has a stream but
// writes nothing: its chunks join the parent's in order, and the parent's cursor checks them like any others.
type stripe struct {
	parent                *transfer
	source                topology.NodeID
	link                  *bandwidth.Link
	skipBytes, limitBytes uint64
	// startSeconds is the expected time until its first bytes arrive.
	startSeconds float64
	// isOpened reports that its only stream was opened, and isComplete that all of it has arrived.
	isOpened, isComplete bool
	// isLast reports that it should reach the end of the shard.
	isLast bool
}

// canStripe reports whether somebody waits for a first pass of t that has no stream.
func (s *Service) canStripe(t *transfer) bool {
	return t.position.class.isUrgent() && t.catchUp == nil && t.canOpenStream() && t.copy.cursor.BaseIndex == 0 &&
		!t.request.avoidsStripes && s.scheduler.queues[t.position.class].all.Len() < maxStripedQueueLength
}

// planStripes divides the next bytes of t among its members' links, if that ends sooner than one source would.
func (s *Service) planStripes(t *transfer) {
	if !s.canStripe(t) || !s.canStartPass(t) {
		return
	}
	remainingBytes := t.estimateRemainingBytes()
	totalBytes := min(remainingBytes, subtractSaturating(maxStripedBytes, s.receiver.stripedBytes))
	stripes, seconds := selectStripes(s.listStripeSources(t), float64(totalBytes), float64(remainingBytes))
	if len(stripes) == 0 || !s.quota.admit(t) {
		return
	}
	// The reads that wait for the copy slow the leader's link down, and only the last stripe can be divided again.
	if index := slices.IndexFunc(stripes, func(part *stripe) bool { return part.source == t.request.Leader }); index >= 0 {
		stripes = slices.Concat(stripes[:index], stripes[index+1:], stripes[index:index+1])
	}
	var skipBytes uint64
	for index, part := range stripes {
		sizeBytes := uint64((seconds - part.startSeconds) * part.link.Rate())
		part.skipBytes, part.limitBytes = skipBytes, sizeBytes+min(sizeBytes/8, maxStripeOverlapBytes)
		if skipBytes += sizeBytes; index == len(stripes)-1 && totalBytes == remainingBytes {
			// Encoded records are larger than their user data, and a remainder would cost another round trip.
			part.limitBytes, part.isLast = part.limitBytes+totalBytes/16, true
		}
		s.receiver.stripedBytes += part.limitBytes
		t.stripes = append(t.stripes, &transfer{id: t.id, copy: t.copy, request: t.request, stripe: part})
	}
}

// listStripeSources returns an empty stripe for each link with a usable member, in order of their start.
func (s *Service) listStripeSources(t *transfer) (stripes []*stripe) {
	for _, member := range t.findConfig().Members {
		link := s.budget.Link(member.Region)
		if s.isUsableSource(t, member) && !slices.ContainsFunc(stripes, func(other *stripe) bool { return other.link == link }) {
			startSeconds := link.RoundTrip().Seconds() + float64(s.countBytesAhead(t, link))/link.Rate()
			stripes = append(stripes, &stripe{parent: t, source: member.Node(), link: link, startSeconds: startSeconds})
		}
	}
	slices.SortStableFunc(stripes, func(a, b *stripe) int { return cmp.Compare(a.startSeconds, b.startSeconds) })
	return stripes
}

// countBytesAhead returns what the streams that precede t in its class have yet to receive on link.
func (s *Service) countBytesAhead(t *transfer, link *bandwidth.Link) (byteCount int) {
	s.scheduler.queues[t.position.class].all.AscendLessThan(t, func(other *transfer) bool {
		if stream := other.findStripe(link).stream; stream != nil && stream.link == link {
			byteCount += max(stream.expectedBytes-stream.receivedBytes, 0)
		}
		return true
	})
	return byteCount
}

// selectStripes returns the first of stripes, and the time at which they together have delivered totalBytes. It returns
// none if one source delivers remainingBytes nearly as fast as repeated rounds of stripes.
func selectStripes(stripes []*stripe, totalBytes, remainingBytes float64) (selected []*stripe, seconds float64) {
	var totalRate, lateBytes float64
	for index, part := range stripes {
		totalRate, lateBytes = totalRate+part.link.Rate(), lateBytes+part.startSeconds*part.link.Rate()
		endSeconds := (totalBytes + lateBytes) / totalRate
		if slices.ContainsFunc(stripes[:index+1], func(part *stripe) bool { return (endSeconds-part.startSeconds)*part.link.Rate() < minStripeBytes }) {
			break
		}
		selected, seconds = stripes[:index+1], endSeconds
	}
	if selected == nil {
		return nil, 0
	}
	// Between two rounds the links idle, while this node writes one and the sources skip to their parts of the next.
	stripedSeconds := seconds*remainingBytes/totalBytes + 2*(remainingBytes-totalBytes)/fastLinkRate
	if slices.ContainsFunc(stripes, func(part *stripe) bool {
		return part.link.Rate() >= fastLinkRate || stripedSeconds > maxStripedTimeShare*(part.startSeconds+remainingBytes/part.link.Rate())
	}) {
		return nil, 0
	}
	return selected, seconds
}

// findStripe returns the transfer that takes the credit of link for t: its incomplete stripe there, or else t itself.
func (t *transfer) findStripe(link *bandwidth.Link) *transfer {
	for _, part := range t.stripes {
		if part.stripe.link == link && !part.stripe.isComplete {
			part.position = t.position
			return part
		}
	}
	return t
}

// collectStripes passes the chunks that are next in order to t. After a stripe has failed, t uses one source.
func (r *receiver) collectStripes(t *transfer) {
	for len(t.stripes) > 0 {
		first := t.stripes[0]
		if t.chunks, first.chunks = append(t.chunks, first.chunks...), nil; !first.stripe.isComplete {
			break
		}
		r.stripedBytes -= first.stripe.limitBytes
		t.stripes = t.stripes[1:]
	}
	if len(t.stripes) == 1 && !t.stripes[0].request.avoidsStripes && t.stripes[0].stream.isStraggler() {
		// The pass resumes in new stripes.
		r.dropStripes(t, 0)
	}
	hasFailed := func(part *transfer) bool {
		return part.stripe.isOpened && !part.stripe.isComplete && part.stream == nil
	}
	if index := slices.IndexFunc(t.stripes, hasFailed); index >= 0 {
		t.stripes[index].request.avoidsStripes = true
		r.dropStripes(t, index)
	}
}

// isStraggler reports whether the rest of a stream, which may be nil, would take long enough to repay new stripes.
func (s *incomingStream) isStraggler() bool {
	return s != nil && float64(s.expectedBytes-s.receivedBytes) > max(minRestripedRoundTrips*s.link.RoundTrip().Seconds()*s.link.Rate(), 3*minStripeBytes)
}

// dropStripes abandons the stripes of t from firstIndex on.
func (r *receiver) dropStripes(t *transfer, firstIndex int) {
	for _, part := range t.stripes[firstIndex:] {
		r.abandonPass(part)
		r.stripedBytes -= part.stripe.limitBytes
	}
	t.stripes = slices.Delete(t.stripes, firstIndex, len(t.stripes))
}
