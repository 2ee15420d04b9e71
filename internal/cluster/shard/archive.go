package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/panics"
	"example.com/freezeframe/internal/storage/history"
)

var (
	archiveBytes = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_archive_bytes", Help: "Size of the shard's packs in the archive.",
	}, []string{"shard"})
	archiveBacklog = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_archive_backlog_bytes", Help: "Sealed history on this copy's disk that the archive does not hold yet.",
	}, []string{"shard"})
	archiveMissing = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_archive_missing_packs", Help: "Packs that the archive has lost, or that have the wrong size.",
	}, []string{"shard"})
	archiveUnerased = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_archive_unerased", Help: "Parts of erased rooms that have yet to be overwritten in the archive.",
	}, []string{"shard"})
	archiveFailing = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "freezeframe_archive_failing", Help: "1 if this copy's last round of work on the archive failed.",
	}, []string{"shard"})
	archiveDamaged = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_archive_damaged_packs_total", Help: "Packs that failed their check while this node still had their blocks.",
	})
	archiveUnread = promauto.NewCounter(prometheus.CounterOpts{
		Name: "freezeframe_archive_read_failures_total", Help: "Questions that failed because the archive did not give their blocks.",
	})

	archiveGauges = []*prometheus.GaugeVec{archiveBytes, archiveBacklog, archiveMissing, archiveUnerased, archiveFailing}

	errArchive = apierr.New(apierr.Unavailable, "the reports for that time are in the archive, which did not answer or is damaged")

	// archiveLog keeps an archive that is down from filling the log.
	archiveLog = rate.Sometimes{First: 3, Interval: 10 * time.Second}
)

// archiving is a replica's work on the archive, of which one round runs at a time.
type archiving struct {
	sync.Mutex
	archiver atomic.Pointer[history.Archiver]
	damaged  int
	// inherited is set while an erasure waits for a hand-over.
	failure, inherited lastFailure
	// warned is what the last warning about inherited packs said, and warnedAt its time.
	warned   string
	warnedAt int64
}

// round takes a panic for a failure of the archive, which stops neither reports nor tickets. Each change of history is whole or absent.
func (a *archiving) round(ctx context.Context, now int64, leads bool) (status history.ArchiveStatus, err error) {
	defer panics.Panic("the work on the archive", &err)
	status.Damaged = a.damaged // the counter must not fall
	return a.archiver.Load().Round(ctx, now, leads)
}

// TendArchive does a round of the work on the archive, unless the last is still under way. Nothing else waits for it, not even Close.
func (s *Shard) TendArchive(ctx context.Context, cluster uint64, leads bool) {
	a, now := &s.archiving, s.LogTime().Now
	if now == 0 || !a.TryLock() {
		return
	}
	defer a.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	if a.archiver.Load() == nil {
		a.archiver.Store(s.store.NewArchiver(cluster))
	}
	status, err := a.round(ctx, now, leads)
	if ctx.Err() != nil {
		return
	}
	if status.Orphans > 0 && s.erasedSinceBackup() {
		status.Unerased += status.Orphans
	}
	a.failure.note(cmp.Or(err, missingPacks(status.Missing)))
	a.inherited.note(awaitsHandOver(cluster, &status))
	archiveDamaged.Add(float64(status.Damaged - a.damaged))
	a.damaged = status.Damaged
	if leads && err == nil {
		s.warnOfInherited(cluster, &status, now)
	}
	failing := 0.0
	if err != nil {
		failing = 1
		archiveLog.Do(func() { s.log.Error("cannot keep the archive up to date; trying again", "error", err) })
		if errors.Is(err, history.ErrDamaged) {
			go s.opt.Damaged(s.id, err)
		}
	}
	for gauge, value := range map[*prometheus.GaugeVec]float64{
		archiveBytes: float64(status.Bytes), archiveBacklog: float64(status.BacklogBytes), archiveFailing: failing,
		archiveMissing: float64(status.Missing), archiveUnerased: float64(status.Unerased),
	} {
		gauge.WithLabelValues(s.label()).Set(value)
	}
}

// missingPacks keeps a loss on show between surveys, when the rounds themselves succeed.
func missingPacks(count int) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("%d packs were missing or had the wrong size when it last looked", count)
}

// erasedSinceBackup reports whether a restored shard has made an erasure that its backup lacked.
func (s *Shard) erasedSinceBackup() bool {
	var latest int64
	err := s.read(func() (err error) {
		latest, err = s.tombstones().Latest()
		return err
	})
	return err == nil && latest > s.opt.History.Archive.BackedUp
}

func awaitsHandOver(cluster uint64, status *history.ArchiveStatus) error {
	if status.Unerased == 0 || len(status.Inherited) == 0 {
		return nil
	}
	return errors.New("another cluster owns the packs. If that one is gone for good, run: " + handOverCommand(status.Inherited[0], cluster))
}

func handOverCommand(folder, cluster uint64) string {
	return fmt.Sprintf("freezeframe hand-over ARCHIVE %016x %016x", folder, cluster)
}

// warnOfInherited says what waits for the operator, whenever that changes and each hour.
func (s *Shard) warnOfInherited(cluster uint64, status *history.ArchiveStatus, now int64) {
	a, waiting := &s.archiving, fmt.Sprint(status.Inherited, status.Unerased, status.Overdue)
	if waiting == a.warned && now < a.warnedAt+time.Hour.Milliseconds() {
		return
	}
	a.warned, a.warnedAt = waiting, now
	for _, folder := range status.Inherited {
		s.log.Warn("erasure and retention wait in packs that another cluster owns; if that one is gone for good, and this is no trial, run the command",
			"unerased_parts", status.Unerased, "expired_packs", status.Overdue,
			"command", handOverCommand(folder, cluster))
	}
}

// ArchiveFailed reports whether an error, which may have come from another node, is the archive's and not the copy's.
func ArchiveFailed(err error) bool {
	return apierr.Is(err, errArchive.Code) && apierr.From(err).Message == errArchive.Message
}

// explainArchive keeps the cause, which names objects and addresses, for the operator.
func (s *Shard) explainArchive(err error) error {
	archiveUnread.Inc()
	archiveLog.Do(func() { s.log.Error("cannot read from the archive", "error", err) })
	return errArchive
}
