#include "server/disk/file_disk.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/system_error.hpp"
#include "server/disk/format.hpp"

namespace farheap::server {
namespace {

int errno_of(int result) { return result < 0 ? errno : 0; }

/// With `O_DIRECT`, Linux passes on the block layer's and the file system's own codes.
bool is_medium_error(int error) {
  return error == EIO || error == ENODATA || error == EILSEQ || error == EBADMSG ||
         error == EUCLEAN;
}

std::int64_t slices_of_this_thread() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw + usage.ru_nivcsw;
}

int write_at(int descriptor, std::string_view bytes, std::uint64_t& offset) {
  while (!bytes.empty()) {
    const ssize_t count =
        ::pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (count < 0) return errno;
    bytes.remove_prefix(count);
    offset += count;
  }
  return 0;
}

}  // namespace

FileDisk::FileDisk(const std::filesystem::path& folder)
    : folder_(folder),
      folder_descriptor_(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
  if (!folder_descriptor_ || ::access(folder.c_str(), W_OK) != 0) {
    throw_errno<InvalidArgument>("cannot use data_dir " + folder.string());
  }
  if (::flock(folder_descriptor_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK)
      throw_errno<InvalidArgument>("cannot lock data_dir " + folder.string());
    throw InvalidArgument("data_dir " + folder.string() + " is in use by another server");
  }
  if (const DiskFaults faults(folder); faults.is_enabled()) faults_ = faults;
  for (std::size_t index = 0; index < kThreads; ++index) {
    threads_.emplace_back(&FileDisk::run, this, index == 0);
    ::pthread_setname_np(threads_.back().native_handle(), "farheap-disk");
  }
}

void FileDisk::append(const std::string& file, std::string_view bytes, Done done) {
  request({file, std::bind_front(&FileDisk::write, this, file, bytes), std::move(done),
           disk_format::parse_segment_file(file).has_value()});
}

void FileDisk::sync(const std::string& file, Done done) {
  request({file, [this, file](OpenFile& open_file) { return sync_file(file, open_file); },
           std::move(done), disk_format::parse_segment_file(file).has_value()});
}

void FileDisk::rename(const std::string& file, const std::string& to, Done done) {
  const auto make = [this, file, to](OpenFile& open_file) {
    open_file = {};
    const int folder = folder_descriptor_.get();
    if (faults_) faults_->note_renaming(file, to);
    return ::renameat(folder, file.c_str(), folder, to.c_str()) != 0 ? errno : sync_folder();
  };
  request({file, make, std::move(done)});
}

void FileDisk::remove(const std::string& file, Done done) {
  const auto make = [this, file](OpenFile& open_file) {
    open_file = {};
    FileDescriptor removed = open(file, O_WRONLY | O_NOFOLLOW);
    if (::unlinkat(folder_descriptor_.get(), file.c_str(), 0) != 0 && errno != ENOENT) return errno;
    if (faults_) faults_->note_removed(file);
    // A power cut must not bring back a file that has been cut short.
    const int error = sync_folder();
    if (error == 0 && removed) spent_.add(std::move(removed));
    return error;
  };
  request({file, make, std::move(done)});
}

void FileDisk::in_background(std::function<void()> reads) {
  request({"", [reads = std::move(reads)](OpenFile& /*none*/) { return reads(), 0; },
           [](std::error_code /*error*/) {}});
}

int FileDisk::write(const std::string& file, std::string_view bytes, OpenFile& open_file) {
  if (const int error = open_to_write(file, open_file); error != 0) return error;
  if (faults_ && faults_->has(DiskFaults::kFull)) return ENOSPC;
  std::uint64_t offset = open_file.bytes;
  const int error = write_at(open_file.descriptor.get(), bytes, offset);
  if (error == 0) open_file.bytes = offset;
  return error;
}

int FileDisk::sync_file(const std::string& file, OpenFile& open_file) {
  int error = open_to_write(file, open_file);
  if (error == 0 && faults_) error = faults_->before_sync();
  if (error == 0) error = errno_of(::fdatasync(open_file.descriptor.get()));
  if (error == 0 && !std::exchange(open_file.has_synced_name, true)) error = sync_folder();
  if (error == 0 && faults_) faults_->note_synced(file, open_file.bytes);
  return error;
}

int FileDisk::sync_folder() const { return errno_of(::fsync(folder_descriptor_.get())); }

FileDescriptor FileDisk::open(const std::string& file, int flags) const {
  FileDescriptor opened(
      ::openat(folder_descriptor_.get(), file.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
  // A file system in memory refuses this, and has no need of it.
  if (opened) ::fcntl(opened.get(), F_SETFL, O_DIRECT);
  return opened;
}

int FileDisk::open_to_write(const std::string& file, OpenFile& open_file) const {
  if (open_file.descriptor) return 0;
  if (faults_) faults_->note_opening(file);
  open_file.descriptor = open(file, O_WRONLY | O_CREAT);
  if (!open_file.descriptor) return errno;
  open_file.bytes = ::lseek(open_file.descriptor.get(), 0, SEEK_END);
  return 0;
}

std::map<std::string, std::uint64_t> FileDisk::list() {
  std::map<std::string, std::uint64_t> sizes;
  for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
    if (entry.is_regular_file()) sizes[entry.path().filename()] = entry.file_size();
  }
  return sizes;
}

void FileDisk::read(const std::string& file, std::uint64_t offset, std::span<char> into) {
  const std::string failure = "cannot read " + (folder_ / file).string();
  // Only the medium's own error may cost a shard.
  const auto refuse = [&] {
    if (is_medium_error(errno)) throw_errno<Unreadable>(failure);
    throw_errno<InvalidArgument>(failure);
  };
  const FileDescriptor opened = open(file, O_RDONLY);
  if (!opened) refuse();
  if (faults_ && file != disk_format::kIdentityFile && faults_->has(DiskFaults::kFailingReads))
    throw Unreadable(failure + ", for a test");
  while (!into.empty()) {
    const ssize_t count =
        ::pread(opened.get(), into.data(), into.size(), static_cast<off_t>(offset));
    if (count < 0) refuse();
    into = into.subspan(count);
    offset += count;
    if (count == 0 || count % kDiskBlockBytes != 0) break;
  }
  std::ranges::fill(into, 0);
}

void FileDisk::request(Change change) {
  std::condition_variable& has_work = has_work_[change.is_urgent ? 1 : 0];
  std::unique_lock hold(mutex_);
  waiting_.push_back(std::move(change));
  hold.unlock();
  has_work.notify_one();
}

void FileDisk::run(bool takes_urgent) {
  const auto may_start = [&](const Change& change) {
    return change.is_urgent == takes_urgent && std::ranges::count(busy_files_, change.file) == 0 &&
           &*std::ranges::find(waiting_, change.file, &Change::file) == &change;
  };
  std::string last_segment;
  std::int64_t slices = 0;
  for (std::unique_lock hold(mutex_); !stopping_;) {
    const auto next = std::ranges::find_if(waiting_, may_start);
    if (next == waiting_.end()) {
      has_work_[takes_urgent ? 1 : 0].wait(hold);
      continue;
    }
    Change change = std::move(*next);
    waiting_.erase(next);
    const std::string file = busy_files_.emplace_back(change.file);
    if (takes_urgent && file != last_segment) open_files_.erase(std::exchange(last_segment, file));
    OpenFile open_file = std::move(open_files_[file]);
    open_files_.erase(file);
    hold.unlock();
    change.done({change.make(open_file), std::generic_category()});
    change = {};
    if (keeps_reads_waiting()) std::this_thread::yield();
    const std::int64_t before = std::exchange(slices, slices_of_this_thread());
    slices_ += slices - before;
    hold.lock();
    if (open_file.descriptor) open_files_[file] = std::move(open_file);
    std::erase(busy_files_, file);
    const auto follower = std::ranges::find(waiting_, file, &Change::file);
    if (follower != waiting_.end()) has_work_[follower->is_urgent ? 1 : 0].notify_one();
    is_idle_.notify_all();
  }
}

void FileDisk::finish() {
  std::unique_lock hold(mutex_);
  is_idle_.wait(hold, [this] { return waiting_.empty() && busy_files_.empty(); });
}

void FileDisk::abandon() {
  std::unique_lock hold(mutex_);
  stopping_ = true;
  hold.unlock();
  for (std::condition_variable& has_work : has_work_) has_work.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

}  // namespace farheap::server
