#include "server/disk/spent_files.hpp"

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace farheap::server {

SpentFiles::SpentFiles(Duration pause)
    : pause_(pause), thread_([this](const std::stop_token& stop) { run(stop); }) {
  ::pthread_setname_np(thread_.native_handle(), "farheap-spent");
}

void SpentFiles::add(FileDescriptor file) {
  struct stat status{};
  if (::fstat(file.get(), &status) != 0 || status.st_nlink != 0 || status.st_size <= kStepBytes) {
    return;
  }
  const std::lock_guard hold(mutex_);
  if (waiting_.size() == kMostWaiting) return;
  waiting_.push_back(std::move(file));
  has_work_.notify_one();
}

void SpentFiles::run(const std::stop_token& stop) {
  std::unique_lock hold(mutex_);
  while (has_work_.wait(hold, stop, [this] { return !waiting_.empty(); }) &&
         !stop.stop_requested()) {
    FileDescriptor file = std::move(waiting_.front());
    waiting_.pop_front();
    hold.unlock();
    const off_t left = std::max<off_t>(::lseek(file.get(), 0, SEEK_END) - kStepBytes, 0);
    // Without the sync, many steps would be discarded together when the journal is next written.
    const bool goes_on =
        ::ftruncate(file.get(), left) == 0 && ::fsync(file.get()) == 0 && left != 0;
    if (!goes_on) file = {};
    hold.lock();
    if (goes_on) waiting_.push_front(std::move(file));
    has_work_.wait_for(hold, stop, pause_, [] { return false; });
  }
}

}  // namespace farheap::server
