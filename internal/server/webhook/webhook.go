// Package webhook posts incidents' events to a URL, signed as Standard Webhooks.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"example.com/freezeframe/internal/cluster/monitor"
	"example.com/freezeframe/internal/diagnosis/incident"
)

// DefaultLeastRoom is the fewest viewers in a room whose sender's incidents are posted.
const DefaultLeastRoom = 50

const (
	postWait = 15 * time.Second
	// answerBytes of an answer are read, so that its connection can be used again.
	answerBytes = 64 << 10
	// All posts pause for a receiver that is busy and does not say for how long, for at most longestPause if it does, and for one that is gone.
	busyPause, longestPause, gonePause = 5 * time.Second, 24 * time.Hour, 24 * time.Hour
)

// Secret returns the secret by which the receiver at a URL checks a cluster's posts. It gives away neither
// the cluster's own nor that of another URL, so a former receiver cannot sign posts for its successor.
func Secret(clusterSecret, address string) string {
	mac := hmac.New(sha256.New, []byte(clusterSecret))
	mac.Write([]byte("freezeframe webhook to " + address))
	return "whsec_" + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// CheckURL says what is wrong with a webhook's URL, if anything. It does not repeat it, as URLs often hold tokens.
func CheckURL(address string) error {
	if u, err := url.Parse(address); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return errors.New("--webhook must be a whole URL, such as https://alerts.example.com/freezeframe")
	}
	return nil
}

// Sender is safe for concurrent use.
type Sender struct {
	url     string
	signers []*standard.Webhook
	client  *http.Client
}

// New returns a sender that signs with the Secret of each of the cluster's, so that one can be rotated with no post refused.
func New(address string, clusterSecrets []string) (*Sender, error) {
	// A redirect would turn the post into a GET, or send it where the operator did not.
	s := &Sender{url: address, client: &http.Client{Timeout: postWait, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	for _, secret := range clusterSecrets {
		signer, err := standard.NewWebhook(Secret(secret, address))
		if err != nil {
			return nil, err
		}
		s.signers = append(s.signers, signer)
	}
	return s, CheckURL(address)
}

// Payload is a post's body.
type Payload struct {
	Type      incident.EventType `json:"type"`
	Timestamp time.Time          `json:"timestamp"`
	Data      incident.Incident  `json:"data"`
}

var errOutdated = errors.New("this node stalled before the post was sent")

// lateBody is read only once there is a connection, which is the last moment at which a post can be held back.
type lateBody struct {
	io.ReadCloser
	current func() bool
}

func (b lateBody) Read(p []byte) (int, error) {
	if !b.current() {
		return 0, errOutdated
	}
	return b.ReadCloser.Read(p)
}

// Deliver makes one attempt. It sends no event unless that is still current when the receiver has been reached.
func (s *Sender) Deliver(ctx context.Context, e *incident.Event, current func() bool) error {
	body, err := json.Marshal(Payload{e.Type, time.UnixMilli(e.At).UTC(), e.Incident})
	if err != nil {
		return err
	}
	now, signatures := time.Now(), make([]string, len(s.signers))
	for i, signer := range s.signers {
		signatures[i], err = signer.Sign(e.ID, now, body)
		if err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Body = lateBody{request.Body, current}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standard.HeaderWebhookID, e.ID)
	request.Header.Set(standard.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standard.HeaderWebhookSignature, strings.Join(signatures, " "))
	response, err := s.client.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, answerBytes)
	return failureOf(response, time.Now())
}

// failureOf reads an answer's status as Standard Webhooks advises.
func failureOf(response *http.Response, now time.Time) error {
	failure := fmt.Errorf("it answered with status %d", response.StatusCode)
	pause := min(retryAfter(response.Header.Get("Retry-After"), now), longestPause)
	switch status := response.StatusCode; {
	case status/100 == 2:
		return nil
	case status == http.StatusGone:
		failure, pause = fmt.Errorf("%w, so nothing is posted for a day, or until this node restarts", failure), gonePause
	case status == http.StatusTooManyRequests, status == http.StatusBadGateway, status == http.StatusGatewayTimeout:
		pause = max(pause, busyPause)
	case pause <= 0:
		return failure
	}
	return &monitor.ThrottledError{Cause: failure, Pause: pause}
}

// retryAfter reads that header, which is seconds or a date. It returns 0 for anything else.
func retryAfter(header string, now time.Time) time.Duration {
	if date, err := http.ParseTime(header); err == nil {
		return date.Sub(now)
	}
	seconds, _ := strconv.ParseUint(header, 10, 31)
	return time.Duration(seconds) * time.Second
}

func withoutURL(err error) error {
	if failed, ok := errors.AsType[*url.Error](err); ok {
		return failed.Err
	}
	return err
}
