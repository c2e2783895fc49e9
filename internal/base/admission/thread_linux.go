package admission

import "syscall"

// yieldThread lets the system run any other thread that waits for this core.
func yieldThread() { _, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
