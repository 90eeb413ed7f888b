// Preloaded into a process under audit: shifts its clock, and records what its syncs make durable.
//
// AUDIT_HOST_DIRECTORY has the file `settings`. If AUDIT_DATA_DIRECTORY is set, it also gets
//   INODE       the contents of a file of that directory at its last sync,
//   INODE.link  a hard link, which keeps the inode number from being reused,
//   names       a line "INODE NAME" for each file at the directory's last sync,
//   blocked     an empty file, once a sync waits for a higher `max_sync_count`.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define MAX_FILE_COUNT 4096
// A vote or receipt that does not wait for its sync leaves during this delay.
#define SYNC_DELAY_US 20000

static const volatile struct {
  int64_t clock_offset_ns, ignores_syncs, max_sync_count;
} *settings;
static const char *data_directory;
static int host_directory;
// The files that this process has synced, each with the range of its later `pwrite` calls.
static struct file {
  ino_t inode;
  off_t start, end;
} files[MAX_FILE_COUNT];
static int file_count;
static int64_t sync_count;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, sync_mutex = PTHREAD_MUTEX_INITIALIZER;

static long check_result(long result) {
  if (result < 0) {
    perror("host_faults.c");
    abort();
  }
  return result;
}

__attribute__((constructor)) static void map_settings(void) {
  data_directory = getenv("AUDIT_DATA_DIRECTORY");
  host_directory = check_result(open(getenv("AUDIT_HOST_DIRECTORY"), O_RDONLY | O_CLOEXEC));
  int descriptor = check_result(openat(host_directory, "settings", O_RDONLY));
  settings = mmap(NULL, sizeof *settings, PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME && settings) {
    int64_t time_ns = time->tv_sec * 1000000000LL + time->tv_nsec + settings->clock_offset_ns;
    *time = (struct timespec){time_ns / 1000000000, time_ns % 1000000000};
  }
  return result;
}

static struct file *find_file(ino_t inode) {
  for (int index = file_count - 1; index >= 0; index--)
    if (files[index].inode == inode) return &files[index];
  return NULL;
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
  ssize_t result = syscall(SYS_pwrite64, descriptor, bytes, length, offset);
  struct stat status;
  if (result > 0 && fstat(descriptor, &status) == 0) {
    pthread_mutex_lock(&mutex);
    struct file *file = find_file(status.st_ino);
    if (file && offset < file->start) file->start = offset;
    if (file && offset + result > file->end) file->end = offset + result;
    pthread_mutex_unlock(&mutex);
  }
  return result;
}

static void link_inode(int directory, const char *path, ino_t inode) {
  char name[32];
  sprintf(name, "%lu.link", inode);
  linkat(directory, path, host_directory, name, AT_SYMLINK_FOLLOW);
}

static void record_names(const char *path) {
  DIR *directory = opendir(path);
  int names = check_result(openat(host_directory, "new", O_WRONLY | O_CREAT | O_TRUNC, 0600));
  for (struct dirent *entry; (entry = readdir(directory));) {
    if (entry->d_type != DT_REG) continue;
    link_inode(dirfd(directory), entry->d_name, entry->d_ino);
    dprintf(names, "%lu %s\n", entry->d_ino, entry->d_name);
  }
  close(names);
  closedir(directory);
  check_result(renameat(host_directory, "new", host_directory, "names"));
}

static void record_contents(const char *path, const struct stat *status) {
  struct file *file = find_file(status->st_ino);
  if (!file) {
    check_result(MAX_FILE_COUNT - 1 - file_count);
    *(file = &files[file_count++]) = (struct file){status->st_ino, 0, status->st_size};
    link_inode(AT_FDCWD, path, status->st_ino);
  }
  char name[32];
  sprintf(name, "%lu", status->st_ino);
  int source = check_result(open(path, O_RDONLY));
  int copy = check_result(openat(host_directory, name, O_WRONLY | O_CREAT, 0600));
  lseek(copy, file->start, SEEK_SET);
  while (file->start < file->end &&
         check_result(sendfile(copy, source, &file->start, file->end - file->start))) {
  }
  check_result(ftruncate(copy, lseek(source, 0, SEEK_END)));
  *file = (struct file){status->st_ino, INT64_MAX, 0};
  close(source);
  close(copy);
}

int fsync(int descriptor) {
  char path[32], target[PATH_MAX] = "";
  sprintf(path, "/proc/self/fd/%d", descriptor);
  check_result(readlink(path, target, sizeof target - 1));
  size_t length = data_directory ? strlen(data_directory) : 0;
  if (!length || strncmp(target, data_directory, length) || !strchr("/", target[length]))
    return syscall(SYS_fsync, descriptor);
  usleep(SYNC_DELAY_US);
  if (settings->ignores_syncs) return 0;
  struct stat status;
  pthread_mutex_lock(&sync_mutex);
  if (++sync_count > settings->max_sync_count)
    close(check_result(openat(host_directory, "blocked", O_WRONLY | O_CREAT, 0600)));
  while (sync_count > settings->max_sync_count) usleep(SYNC_DELAY_US);
  pthread_mutex_unlock(&sync_mutex);
  pthread_mutex_lock(&mutex);
  check_result(fstat(descriptor, &status));
  S_ISDIR(status.st_mode) ? record_names(path) : record_contents(path, &status);
  pthread_mutex_unlock(&mutex);
  return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
