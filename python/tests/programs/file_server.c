// Shows the folder `behind`, to be read only. Each of its answers takes a call that a rank's tracer stops at.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <unistd.h>

static int behind;

static int look(const char* path, struct stat* into, struct fuse_file_info* file) {
    return fstatat(behind, path[1] ? path + 1 : ".", into, 0) ? -errno : 0;
}

static int take(const char* path, char* into, size_t bytes, off_t offset, struct fuse_file_info* file) {
    const int own = openat(behind, path + 1, O_RDONLY), count = pread(own, into, bytes, offset);
    close(own);
    return count < 0 ? -EIO : count;
}

int main(int count, char** words) {
    const struct fuse_operations operations = {.getattr = look, .read = take};
    behind = open("behind", O_PATH);
    return fuse_main(count, words, &operations, NULL);
}
