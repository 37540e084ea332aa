// Waits for changes to a disk, which only a server that is not serving yet may do.
#pragma once

#include <mutex>

#include "farheap/errors.hpp"
#include "server/disk/disk.hpp"

namespace farheap::server {

class Blocking {
 public:
  explicit Blocking(Disk& disk) : disk_(disk) {}

  Disk::Done done() {
    return [this](std::error_code error) {
      const std::lock_guard hold(mutex_);
      if (!error_) error_ = error;
    };
  }
  /// Throws if any change has failed.
  void finish() {
    disk_.finish();
    if (error_) throw Error("cannot write to data_dir: " + error_.message());
  }

 private:
  Disk& disk_;
  std::mutex mutex_;
  std::error_code error_;
};

}  // namespace farheap::server
