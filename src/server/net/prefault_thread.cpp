#include "server/net/prefault_thread.hpp"

#include <pthread.h>

#include <utility>

#include "farheap/errors.hpp"
#include "server/store/trimmer.hpp"

namespace farheap::server {

PrefaultThread::PrefaultThread(PagePool& pool, std::function<Cpus()> free_cpus)
    : pool_(pool), free_cpus_(std::move(free_cpus)), thread_([this] { run(); }) {
  ::pthread_setname_np(thread_.native_handle(), "farheap-memory");
}

PrefaultThread::~PrefaultThread() {
  closing_ = true;
  wake();
  thread_.join();
}

void PrefaultThread::wake() {
  seen_bytes_ = kAwake;
  ++signal_;
  signal_.notify_one();
}

bool PrefaultThread::move_to_free_cpus() {
  Cpus cpus = free_cpus_();
  if (cpus.empty()) return false;
  try {
    if (cpus != cpus_) pin_thread(cpus);
  } catch (const Error&) {
    return false;  // The server has lost those CPUs since it started. The workers can do without.
  }
  cpus_ = std::move(cpus);
  return true;
}

void PrefaultThread::run() {
  for (std::uint32_t seen = signal_; !closing_; seen = signal_) {
    const std::uint64_t taken = pool_.taken_bytes();
    const bool wanted = pool_.spare_bytes() < ahead_bytes(pool_);
    if (wanted && move_to_free_cpus() && pool_.add_huge_page()) continue;
    seen_bytes_ = taken;
    signal_.wait(seen);
  }
}

}  // namespace farheap::server
