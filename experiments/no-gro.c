// Makes UDP_GRO fail, as on a kernel without it. Build and use it with:
//   cc -shared -fPIC -o no-gro.so no-gro.c && LD_PRELOAD=$PWD/no-gro.so gullwing-bench capacity
#include <errno.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    if (level == SOL_UDP && name == UDP_GRO) {
        errno = ENOPROTOOPT;
        return -1;
    }
    return syscall(SYS_setsockopt, descriptor, level, name, value, length);
}
