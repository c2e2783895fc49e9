package testbed

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Sandbox returns a command that runs this program again, with the given
// arguments, in network and mount namespaces of its own. Links, firewall rules
// and mounts made there touch nothing else, and vanish with it. The error says
// why this machine cannot do that.
func Sandbox(ctx context.Context, args ...string) (*exec.Cmd, error) {
	for _, tool := range []string{"ip", "nft", "nsenter", "mount"} {
		if _, err := exec.LookPath(tool); err != nil {
			return nil, err
		}
	}
	probe := isolated(ctx, "sh", "-ec", "mount -t tmpfs probe /run; ip netns add probe; ip link add probe type veth; nft add table ip probe")
	if output, err := probe.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("no private network can be made: %w %s", err, output)
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := isolated(ctx, self, args...)
	cmd.Env = append(os.Environ(), sandboxVariable+"="+currentNetwork())
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd, nil
}

// Sandboxed reports whether this process was started by Sandbox, and so has left its parent's network.
func Sandboxed() bool {
	outer := os.Getenv(sandboxVariable)
	return outer != "" && outer != currentNetwork()
}

// sandboxVariable holds the network namespace that the sandbox was entered from.
const sandboxVariable = "METERLAB_OUTER_NETWORK"

func currentNetwork() string {
	name, _ := os.Readlink("/proc/self/ns/net")
	return name
}

func isolated(ctx context.Context, program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, program, args...)
	// Go makes the mounts private when it is asked to unshare them.
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return cmd
}
