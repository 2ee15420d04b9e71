//go:build kubernetes

package kubernetes_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.com/freezeframe/internal/lib/sleep"
)

type metadata struct {
	Name, UID, DeletionTimestamp string
	Labels                       map[string]string
}

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string }
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef        struct{ FieldPath string }
			ConfigMapKeyRef struct{ Name, Key string }
		}
	}
	Ports []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	LivenessProbe, ReadinessProbe *probe
}

type volume struct {
	Name   string
	Secret struct {
		SecretName string
		Items      []struct{ Key, Path string }
	}
	PersistentVolumeClaim struct{ ClaimName string }
}

type pod struct {
	Metadata metadata
	Spec     struct {
		NodeName, RestartPolicy string
		Containers              []container
		Volumes                 []volume
	}
}

// kubelet stands in for all the machines. It runs each scheduled pod's command as a process, and reports what its probes say.
// It changes nothing in a command but the mounts, which become directories, and the addresses, which become ports on loopback.
type kubelet struct {
	*platform
	program string

	mu        sync.Mutex
	addresses map[string]string
	// started is each pod's first argument, by its UID.
	started map[string]string
	hung    sync.Map
}

// startKubelet takes its program from the image that has been pushed.
func startKubelet(p *platform) *kubelet {
	entry := p.sh(`mkdir rootfs && crane export "$IMAGE" --platform "linux/$(go env GOARCH)" - | tar -x -C rootfs
		test -s rootfs/etc/ssl/certs/ca-certificates.crt
		crane config "$IMAGE" --platform "linux/$(go env GOARCH)" | sed -E 's/.*"Entrypoint":\["([^"]+)"\].*/\1/'`)
	k := &kubelet{platform: p, program: p.path("rootfs", entry), addresses: map[string]string{}, started: map[string]string{}}
	var running sync.WaitGroup
	running.Go(func() {
		stops := map[string]context.CancelFunc{}
		for sleep.For(p.Context(), pollEvery) {
			var list struct{ Items []pod }
			_ = p.call(http.MethodGet, namespace+"/pods", nil, &list) // the next round asks again
			for _, pod := range list.Items {
				uid := pod.Metadata.UID
				if stops[uid] == nil && pod.Spec.NodeName != "" {
					ctx, stop := context.WithCancel(p.Context())
					stops[uid] = stop
					running.Go(func() { k.keep(ctx, pod) })
				}
				if stops[uid] != nil && pod.Metadata.DeletionTimestamp != "" {
					stops[uid]()
				}
			}
		}
	})
	p.Cleanup(running.Wait)
	return k
}

// keep runs a pod until it is deleted, which ends ctx.
func (k *kubelet) keep(ctx context.Context, pod pod) {
	name := pod.Metadata.Name
	var log bytes.Buffer
	defer func() { k.showOnFailure(name, log.Bytes()) }()
	for sleep.For(ctx, pollEvery) {
		args, env, err := k.prepare(pod)
		if err != nil {
			fmt.Fprintln(&log, err)
			continue
		}
		k.mu.Lock()
		k.started[pod.Metadata.UID] = args[0]
		k.mu.Unlock()
		cmd := exec.CommandContext(ctx, k.program, args...)
		cmd.Env, cmd.Stdout, cmd.Stderr = env, &log, &log
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
		err = k.runProbed(ctx, pod, cmd)
		if ctx.Err() == nil && pod.Spec.RestartPolicy == "Always" {
			k.Errorf("%s has exited: %v\n%s", name, err, &log)
			break
		}
		if err == nil {
			break
		}
	}
	k.report(pod, "Succeeded", false)
	<-ctx.Done()
	_ = k.call(http.MethodDelete, namespace+"/pods/"+name, fmt.Appendf(nil, `{"gracePeriodSeconds": 0, "preconditions": {"uid": %q}}`, pod.Metadata.UID), nil) // it may be gone
}

func (k *kubelet) runProbed(ctx context.Context, pod pod, cmd *exec.Cmd) error {
	probing, stop := context.WithCancel(ctx)
	var prober sync.WaitGroup
	defer prober.Wait()
	defer stop()
	prober.Go(func() {
		c := pod.Spec.Containers[0]
		for reported := false; sleep.For(probing, pollEvery); {
			ready := !k.hangs(pod) && k.passes(probing, pod, c.LivenessProbe) && k.passes(probing, pod, c.ReadinessProbe)
			if ready != reported && k.report(pod, "Running", ready) {
				reported = ready
			}
		}
	})
	return cmd.Run()
}

// hang has a pod fail its probes from now on.
func (k *kubelet) hang(name string) { k.hung.Store(name, true) }

func (k *kubelet) hangs(pod pod) bool {
	_, hung := k.hung.Load(pod.Metadata.Name)
	return hung
}

// prober checks no certificate, like a kubelet.
var prober = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}} //nolint:gosec // as above

func (k *kubelet) passes(ctx context.Context, pod pod, p *probe) bool {
	if p == nil {
		return true
	}
	for _, port := range pod.Spec.Containers[0].Ports {
		if port.Name != p.HTTPGet.Port {
			continue
		}
		return answers(ctx, strings.ToLower(p.HTTPGet.Scheme)+"://"+k.address(pod.Metadata.Name, fmt.Sprint(port.ContainerPort))+p.HTTPGet.Path)
	}
	return false
}

func answers(ctx context.Context, url string) bool {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil) // the URL is well formed
	response, err := prober.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (k *kubelet) report(pod pod, phase string, ready bool) (told bool) {
	status := fmt.Appendf(nil, `{"metadata": {"uid": %q}, "status": {"phase": %q, "conditions": [{"type": "Ready", "status": %q}]}}`,
		pod.Metadata.UID, phase, map[bool]string{true: "True", false: "False"}[ready])
	return k.call(http.MethodPatch, namespace+"/pods/"+pod.Metadata.Name+"/status", status, nil) == nil
}

// address is where a pod's port is on loopback. A pod that comes back under its name has the same.
func (k *kubelet) address(pod, port string) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.addresses[pod+port] == "" {
		k.addresses[pod+port] = k.reserve().String()
	}
	return k.addresses[pod+port]
}

func (k *kubelet) starts(command string) (count int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(slices.DeleteFunc(slices.Collect(maps.Values(k.started)), func(c string) bool { return c != command }))
}

// inCluster matches ":port", "service.default.svc:port" and "pod.service.default.svc:port".
var inCluster = regexp.MustCompile(`(?:(?:([\w-]+)\.)?([\w-]+)\.default\.svc)?:(7400|7700)\b`)

// prepare mounts a pod's volumes, and returns its process's arguments and environment.
func (k *kubelet) prepare(pod pod) (args, env []string, err error) {
	c := pod.Spec.Containers[0]
	var mounts, variables []string
	for _, mount := range c.VolumeMounts {
		dir, failure := k.mount(pod, pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(v volume) bool { return v.Name == mount.Name })])
		mounts, err = append(mounts, mount.MountPath+"/", dir+"/"), errors.Join(err, failure)
	}
	localize := func(text string) string {
		text = strings.NewReplacer(mounts...).Replace(strings.NewReplacer(variables...).Replace(text))
		return inCluster.ReplaceAllStringFunc(text, func(address string) string {
			parts := inCluster.FindStringSubmatch(address)
			name, failure := k.resolve(pod, parts[1], parts[2])
			err = errors.Join(err, failure)
			return k.address(name, parts[3])
		})
	}
	for _, v := range c.Env {
		value := localize(v.Value)
		switch field, key := v.ValueFrom.FieldRef.FieldPath, v.ValueFrom.ConfigMapKeyRef; {
		case field == "metadata.name":
			value = pod.Metadata.Name
		case field != "":
			value = pod.Metadata.Labels[strings.TrimSuffix(strings.TrimPrefix(field, "metadata.labels['"), "']")]
		case key.Name != "":
			var settings struct{ Data map[string]string }
			err = errors.Join(err, k.call(http.MethodGet, namespace+"/configmaps/"+key.Name, nil, &settings))
			value = settings.Data[key.Key]
		}
		variables, env = append(variables, "$("+v.Name+")", value), append(env, v.Name+"="+value)
	}
	for _, arg := range c.Args {
		args = append(args, localize(arg))
	}
	return args, env, err
}

// resolve returns the pod that a name leads to. Cluster DNS knows a pod that is not ready only through a headless Service that publishes it.
func (k *kubelet) resolve(from pod, name, service string) (string, error) {
	if service == "" {
		return from.Metadata.Name, nil
	}
	var found struct {
		Spec struct {
			ClusterIP                string
			PublishNotReadyAddresses bool
		}
	}
	if err := k.call(http.MethodGet, namespace+"/services/"+service, nil, &found); err != nil {
		return "", err
	}
	if found.Spec.ClusterIP != "None" || !found.Spec.PublishNotReadyAddresses {
		return "", fmt.Errorf("the Service %s would not name pods that are not ready", service)
	}
	if name == "" {
		return "freezeframe-node-1", nil // any will do
	}
	return name, nil
}

// mount returns a volume's directory. A claim's lasts as long as the claim.
func (k *kubelet) mount(pod pod, v volume) (string, error) {
	if name := v.PersistentVolumeClaim.ClaimName; name != "" {
		var claim struct{ Metadata metadata }
		err := k.call(http.MethodGet, namespace+"/persistentvolumeclaims/"+name, nil, &claim)
		dir := k.path("claims", name, claim.Metadata.UID)
		return dir, errors.Join(err, os.MkdirAll(filepath.Join(dir, "lost+found"), 0o700))
	}
	var secret struct{ Data map[string][]byte }
	dir := k.path("secrets", pod.Metadata.UID, v.Name)
	err := errors.Join(k.call(http.MethodGet, namespace+"/secrets/"+v.Secret.SecretName, nil, &secret), os.MkdirAll(dir, 0o700))
	files := secret.Data
	if len(v.Secret.Items) > 0 {
		files = map[string][]byte{}
		for _, item := range v.Secret.Items {
			files[item.Path] = secret.Data[item.Key]
		}
	}
	for name, content := range files {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir, err
}
