package apiclient

import (
	"bytes"
	"context"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
)

// Restore says what a cluster is founded from. With the zero value, it starts empty.
type Restore struct {
	// Backup is the path of a file.
	Backup string
	// Erasures are those that the backup may lack.
	Erasures []byte
	// As is "trial" or "replacement", if the operator has said which.
	As string
}

// FirstURL returns the first of the nodes' URLs.
func (c *Client) FirstURL() string { return c.config.URLs[0] }

// Founding is what a restore has found of the cluster that its backup is of.
type Founding struct {
	// StillRunning are the nodes that answer for it. With Trial, it goes on.
	StillRunning []string `json:"still_running"`
	Trial        bool     `json:"trial"`
}

// Init founds a cluster of the node at the URL and its peers.
func (c *Client) Init(ctx context.Context, node string, restore Restore) (*Founding, error) {
	out, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimSuffix(node, "/")+"/v1/init", nil)
	if err != nil {
		return nil, err
	}
	out.Header.Set("Authorization", "Bearer "+c.config.OperatorKey)
	if restore.Backup != "" {
		file, err := os.Open(restore.Backup)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		if restore.As != "" {
			out.URL.RawQuery = url.Values{"as": {restore.As}}.Encode()
		}
		attach(out, restore.Erasures, file)
	}
	body, err := c.send(out)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var answer struct {
		Done bool `json:"done"`
		Founding
	}
	if json.UnmarshalRead(body, &answer) != nil || !answer.Done {
		return nil, lacks("done")
	}
	return &answer.Founding, nil
}

// attach makes the request's body a form, whose backup is streamed. Writes to a buffer cannot fail.
func attach(out *http.Request, erasures []byte, backup io.Reader) {
	var framing bytes.Buffer
	form := multipart.NewWriter(&framing)
	part, _ := form.CreateFormField("erasures")
	_, _ = part.Write(erasures)
	_, _ = form.CreateFormFile("backup", "backup.zip")
	head := bytes.Clone(framing.Bytes())
	framing.Reset()
	_ = form.Close()
	out.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), backup, &framing))
	out.Header.Set("Content-Type", form.FormDataContentType())
	// The node first checks that its peers are empty, and a refusal should not cost the upload.
	out.Header.Set("Expect", "100-continue")
}
