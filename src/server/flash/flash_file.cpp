#include "server/flash/flash_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>

#include "base/check.hpp"
#include "base/mapping.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::server {
namespace {

/// The file's first page has only this, so that a mistyped path destroys nothing.
constexpr std::string_view kFlashLabel = "farheap flash file: scratch space of a running server\n";

/// Some file systems, such as those in user space, cannot be told not to wait. io_uring then reads
/// in the caller's thread, which would hang with the drive.
bool may_block_reader(int file) {
  const Mapping page(kFlashPageBytes, Mapping::Pages::kSmall);
  const iovec into{page.data(), kFlashPageBytes};
  return ::preadv2(file, &into, 1, 0, RWF_NOWAIT) < 0 && errno == EOPNOTSUPP;
}

class Ring final : public FlashQueue {
 public:
  explicit Ring(int file)
      : file_(file), reads_may_block_(may_block_reader(file)), error_(open(ring_)) {}
  ~Ring() override {
    if (error_ != 0) return;
    while (!wanted_bytes_.empty()) {
      ::io_uring_submit_and_wait(&ring_, 1);
      poll([](std::uint64_t /*tag*/, bool /*succeeded*/) {});
    }
    ::io_uring_queue_exit(&ring_);
  }

  /// It is of no use unless this is zero.
  int error() const { return error_; }

  void add(const Request& request) override {
    io_uring_sqe* entry = ::io_uring_get_sqe(&ring_);
    FARHEAP_CHECK(entry != nullptr);
    const auto bytes = static_cast<unsigned>(request.bytes.size());
    const std::uint64_t offset = kFlashPageBytes + request.offset;
    request.is_write ? ::io_uring_prep_write(entry, file_, request.bytes.data(), bytes, offset)
                     : ::io_uring_prep_read(entry, file_, request.bytes.data(), bytes, offset);
    // A write updates the file's time, which can wait for the file system's journal.
    if (request.is_write || reads_may_block_) ::io_uring_sqe_set_flags(entry, IOSQE_ASYNC);
    ::io_uring_sqe_set_data64(entry, request.tag);
    wanted_bytes_[request.tag] = static_cast<int>(bytes);
  }

  void poll(OnEnd on_end) override {
    // What the kernel has no room for stays in the ring until the next call.
    if (::io_uring_sq_ready(&ring_) != 0) ::io_uring_submit(&ring_);
    for (io_uring_cqe* ended = nullptr; ::io_uring_peek_cqe(&ring_, &ended) == 0;) {
      const std::uint64_t tag = ::io_uring_cqe_get_data64(ended);
      const bool succeeded = ended->res == wanted_bytes_.extract(tag).mapped();
      if (ended->res < 0 && logged_errors_.insert(-ended->res).second) {
        spdlog::warn("a request to flash_file has failed: {}",
                     std::generic_category().message(-ended->res));
      }
      ::io_uring_cqe_seen(&ring_, ended);
      on_end(tag, succeeded);
    }
  }

 private:
  /// A filter on system calls may allow a ring to be made, and not to be used.
  static int open(io_uring& ring) {
    if (const int error = -::io_uring_queue_init(kMostUnderWay, &ring, 0); error != 0) return error;
    const int error = -::io_uring_get_events(&ring);
    if (error != 0) ::io_uring_queue_exit(&ring);
    return error;
  }

  const int file_;
  const bool reads_may_block_;
  io_uring ring_{};
  const int error_;
  std::map<std::uint64_t, int> wanted_bytes_;
  std::set<int> logged_errors_;
};

void check_room(int file, const std::string& name, const struct stat& status, std::uint64_t bytes) {
  struct statvfs volume{};
  if (::fstatvfs(file, &volume) != 0) throw_errno<InvalidArgument>("cannot use " + name);
  const std::uint64_t room =
      (volume.f_bavail * volume.f_frsize) + (static_cast<std::uint64_t>(status.st_blocks) * 512);
  if (room >= bytes) return;
  throw InvalidArgument(
      fmt::format("{} needs {} for this capacity, and its drive has room for {}: lower capacity",
                  name, format_bytes(bytes), format_bytes(room)));
}

}  // namespace

FlashFile::FlashFile(const std::filesystem::path& path, std::uint64_t bytes)
    : file_(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR)), bytes_(bytes) {
  const std::string name = "flash_file " + path.string();
  struct stat status{};
  if (!file_ || ::fstat(file_.get(), &status) != 0)
    throw_errno<InvalidArgument>("cannot open " + name);
  if (!S_ISREG(status.st_mode)) throw InvalidArgument(name + " is not a regular file");
  if (::flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno<InvalidArgument>("cannot lock " + name);
    throw InvalidArgument(name + " is in use by another server");
  }
  if (::fcntl(file_.get(), F_SETFL, O_DIRECT) != 0)
    spdlog::warn("{} goes through the page cache, since its file system has no direct I/O", name);
  // Or a read could wait for the file system's journal. Only the file's owner may ask for this.
  std::ignore = ::fcntl(file_.get(), F_SETFL, ::fcntl(file_.get(), F_GETFL) | O_NOATIME);
  const Mapping page(kFlashPageBytes, Mapping::Pages::kSmall);
  if (::pread(file_.get(), page.data(), kFlashPageBytes, 0) < 0)
    throw_errno<InvalidArgument>("cannot read " + name);
  if (status.st_size != 0 && std::string_view(page.data(), kFlashLabel.size()) != kFlashLabel)
    throw InvalidArgument(name + " holds something else: name a file that does not exist yet");
  check_room(file_.get(), name, status, kFlashPageBytes + bytes);
  kFlashLabel.copy(page.data(), kFlashLabel.size());
  const auto size = static_cast<off_t>(kFlashPageBytes + bytes);
  // The label is synced first, or a power cut could leave a file that the next start refuses.
  if (::pwrite(file_.get(), page.data(), kFlashPageBytes, 0) < 0 || ::fdatasync(file_.get()) != 0 ||
      ::fallocate(file_.get(), 0, 0, size) != 0 || ::ftruncate(file_.get(), size) != 0) {
    throw_errno<InvalidArgument>(fmt::format("cannot give {} its {}", name, format_bytes(bytes)));
  }
}

std::unique_ptr<FlashQueue> FlashFile::open_queue() {
  if (!threads_) {
    auto ring = std::make_unique<Ring>(file_.get());
    if (ring->error() == 0) return ring;
    spdlog::warn("flash_file is used through threads, which is slower, for want of io_uring: {}",
                 std::generic_category().message(ring->error()));
    threads_.emplace(file_.get(), kFlashPageBytes);
  }
  return threads_->open_queue();
}

}  // namespace farheap::server
