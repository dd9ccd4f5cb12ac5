package contact

import (
	"fmt"
	"time"

	"courier/internal/custody"
	"courier/internal/node"
)

const (
	// allStationsInterval is how often a lasting contact compares the facts of the stations that it does not concern.
	allStationsInterval = time.Hour
	// maxAllStationsDelay is how long a node waits for its peer's facts of those stations before it offers its own.
	maxAllStationsDelay = 5 * time.Second
)

// comparisonMessage is a question or an answer of [custody.Ledger.HandleComparison].
type comparisonMessage []byte

func (m comparisonMessage) appendTo(b []byte) []byte {
	return append(append(b, byte(frameComparison)), m...)
}

func (comparisonMessage) requiresVersion3() {}

// buildHello returns the first message.
func (c *Contact) buildHello(s *node.State) helloMessage {
	s.Scheduler.PublishHoldings() // After a start, they tell which stations a relay carries.
	if c.options.Version == Version2 {
		return helloMessage{s.Clock.Read(), custody.AppendSummary(nil, s.Ledger.Summarize())}
	}
	return helloMessage{s.Clock.Read(), s.Ledger.AppendHello(nil, c.peer.ID)}
}

// decodeHello sets the peer's summary.
func (c *Contact) decodeHello(hello helloMessage) (err error) {
	if c.options.Version == Version2 {
		c.peerSummary, err = custody.DecodeSummary(c.peer.ID, hello.summary)
		return err
	}
	c.node.WithState(func(s *node.State) {
		c.peerSummary, err = s.Ledger.BeginExchange(c.node.Identity.Role, c.peer.ID, c.peer.Role, c.peer.Kind, hello.summary)
	})
	if err == nil && c.isLimited() && !c.options.Link.CarriesThirdPartyHints() {
		c.peerSummary.OmitThirdRelays()
		c.announceWithholding()
	}
	return err
}

func (c *Contact) handleComparison(m comparisonMessage) (err error) {
	c.node.WithState(func(s *node.State) {
		var answer []byte
		if answer, err = s.Ledger.HandleComparison(c.peerSummary, m); answer != nil {
			c.sendMessage(comparisonMessage(answer))
		} else if err == nil && !c.peerSummary.IsReady() {
			c.sendQuestion(s)
		}
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrProtocol, err)
	}
	return nil
}

func (c *Contact) sendQuestion(s *node.State) {
	if question := s.Ledger.TakeQuestion(c.peerSummary); question != nil {
		c.sendMessage(comparisonMessage(question))
	}
}

// continueComparison sends the question, if any, that has become due. It follows the records of an update.
func (c *Contact) continueComparison() {
	if c.plan == nil || !c.peerSummary.IsReady() {
		return
	}
	now := time.Now()
	if c.isAllStationsDue(now) {
		c.peerSummary.QueueAllStations()
		c.allStationsAt = now
	}
	if c.peerSummary.HasQuestion() {
		c.node.WithState(c.sendQuestion)
	}
}

func (c *Contact) isAllStationsDue(now time.Time) bool {
	if !c.carriesAllStations() {
		return false
	}
	if !c.allStationsAt.IsZero() {
		return now.Sub(c.allStationsAt) >= allStationsInterval
	}
	hasPeerFinished := c.peerIdle != nil && c.peerIdle.sentCount == c.receivedCount
	return c.peerSummary.SendsAllStationsFirst() || hasPeerFinished || now.Sub(c.payload.createdAt) >= maxAllStationsDelay
}

// isComparing reports whether a comparison may still reveal records to send.
func (c *Contact) isComparing() bool {
	return c.peerSummary.AwaitsAnswer() || c.carriesAllStations() && c.allStationsAt.IsZero()
}
