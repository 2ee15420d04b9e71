package httpapi

import (
	"context"
	"io"
	"mime/multipart"
	"net/http"
	"time"

	"example.com/freezeframe/internal/cluster/membership"
	"example.com/freezeframe/internal/cluster/placement"
	"example.com/freezeframe/internal/lib/apierr"
)

// Founder founds a cluster. restore, if not nil, gives a backup and the erasures that it may lack.
type Founder interface {
	Found(ctx context.Context, as placement.Purpose, restore func() (backup io.Reader, erasures []byte, err error)) (membership.Predecessor, error)
}

// Waiting returns the handler of a process that has no cluster to serve yet. It refuses all but /livez and, with a founder, init.
// Of the configuration it uses Keys, Audit and Now.
func Waiting(config Config, founder Founder) http.Handler {
	s, mux := &Server{Config: config}, http.NewServeMux()
	why := apierr.New(apierr.Unavailable, "this edge is starting, or waiting for its cluster")
	initialize := func(http.ResponseWriter, *call) error {
		return apierr.New(apierr.Forbidden, "this is an edge; send an operator's requests to a node")
	}
	if founder != nil {
		why = apierr.New(apierr.Unavailable, `this node is starting, or waiting for its cluster; a new one is founded by "freezeframe init"`)
		initialize = func(w http.ResponseWriter, c *call) error { return found(w, c, founder) }
	}
	mux.Handle("GET /livez", s.serve(endpoint{name: "live", handle: live}))
	mux.Handle("POST /v1/init", s.serve(endpoint{name: "init", who: operators, handle: initialize, audited: true}))
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { writeRefusal(w, why) })
	return mux
}

func live(w http.ResponseWriter, _ *call) error { return writeJSON(w, map[string]bool{"live": true}) }

// refuseInit is init at a process that has its cluster.
func refuseInit(http.ResponseWriter, *call) error {
	return apierr.New(apierr.Conflict, "this process belongs to a cluster already, and only empty nodes found one")
}

func found(w http.ResponseWriter, c *call, founder Founder) error {
	as := placement.Purpose(c.URL.Query().Get("as"))
	if !as.Valid() {
		return apierr.New(apierr.Invalid, "as must be trial or replacement")
	}
	// A restore takes as long as its backup is large.
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Time{})
	_ = control.SetWriteDeadline(time.Time{})
	var restore func() (io.Reader, []byte, error)
	if c.ContentLength != 0 {
		form, err := c.MultipartReader()
		if err != nil {
			return errRestoreForm
		}
		c.subject.Detail = "restore"
		restore = func() (io.Reader, []byte, error) { return readRestore(form, control) }
	}
	predecessor, err := founder.Found(c.Context(), as, restore)
	if err != nil {
		return err
	}
	return writeJSON(w, struct {
		Done         bool     `json:"done"`
		StillRunning []string `json:"still_running,omitempty"`
		Trial        bool     `json:"trial,omitzero"`
	}{true, predecessor.RunningAt, predecessor.Serves})
}

var errRestoreForm = apierr.New(apierr.Invalid, `the body must be empty, or else multipart/form-data with the parts "erasures" and "backup", in that order`)

func readRestore(form *multipart.Reader, control *http.ResponseController) (backup io.Reader, erasures []byte, _ error) {
	_ = control.SetReadDeadline(time.Now().Add(stallLimit))
	part, err := form.NextPart()
	if err != nil || part.FormName() != "erasures" {
		return nil, nil, errRestoreForm
	}
	// One byte more than the limit is enough to have the founding refused.
	erasures, err = io.ReadAll(io.LimitReader(unstalled{part, control}, membership.MaxErasureBytes+1))
	if err != nil {
		return nil, nil, errRestoreForm
	}
	part, err = form.NextPart()
	if err != nil || part.FormName() != "backup" {
		return nil, nil, errRestoreForm
	}
	return unstalled{part, control}, erasures, nil
}

// unstalled gives up on a sender that has stalled, which would otherwise keep every other init out.
type unstalled struct {
	part    io.Reader
	control *http.ResponseController
}

func (u unstalled) Read(p []byte) (int, error) {
	_ = u.control.SetReadDeadline(time.Now().Add(stallLimit))
	defer func() { _ = u.control.SetReadDeadline(time.Time{}) }()
	return u.part.Read(p)
}
