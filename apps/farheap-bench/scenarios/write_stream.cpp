// The session alone: one thread pays for records, batches them and saves them on two copies, as the
// runtime's background thread does. It shows what a write-back costs before any eviction work.
#include <cstdlib>

#include "client/heap_session.hpp"
#include "client/write_batch.hpp"
#include "harness/rig.hpp"
#include "transport/event_loop.hpp"

namespace farheap::bench {
namespace {

constexpr protocol::ContainerId kContainer = 1;
constexpr unsigned kBatchesInFlight = 16;

class Writer {
 public:
  Writer(std::uint64_t value_bytes, std::uint64_t batch_bytes)
      : value_(value_bytes, 'v'), batch_bytes_(batch_bytes) {
    ++waiting_;
    client::HeapSession::open(loop_, {.pool = std::getenv("FARHEAP_POOL"), .heap_name = "stream"},
                              [this](const std::exception_ptr& error, auto session) {
                                session_ = std::move(session);
                                callback()(error);
                              });
    wait_until_at_most(0);
  }

  /// Only new keys need credit.
  Report write(std::uint64_t keys, bool are_new) {
    credit_waits_ = 0;
    const Instant start = Clock::now();
    const double cpu_start_s = thread_cpu_s();
    for (std::uint64_t key = 0; key < keys;) {
      client::WriteBatch batch(session_->heap_id(), session_->shard_count());
      while (key < keys && batch.bytes() < batch_bytes_) add(batch, key++, are_new);
      ++waiting_;
      session_->write(std::move(batch), callback());
      loop_.run_once({});
      wait_until_at_most(kBatchesInFlight);
    }
    wait_until_at_most(0);
    const auto records = static_cast<double>(keys);
    const double rate = records / std::chrono::duration<double>(Clock::now() - start).count();
    return Report()
        .set("records_per_s", rate)
        .set("value_mb_per_s", rate * static_cast<double>(value_.size()) / 1e6)
        .set("cpu_ns_per_record", (thread_cpu_s() - cpu_start_s) * 1e9 / records)
        .set("credit_waits", credit_waits_);
  }

  /// Destroys the heap, and returns how many objects it had.
  std::uint64_t finish() {
    std::uint64_t objects = 0;
    ++waiting_;
    session_->count(kContainer, [&](const std::exception_ptr& error, std::uint64_t count) {
      objects = count;
      callback()(error);
    });
    wait_until_at_most(0);
    ++waiting_;
    session_->destroy(callback());
    wait_until_at_most(0);
    return objects;
  }

 private:
  void add(client::WriteBatch& batch, std::uint64_t number, bool is_new) {
    const std::string_view key(reinterpret_cast<const char*>(&number), sizeof number);
    const auto seed = protocol::container_seed(session_->heap_id(), kContainer);
    const auto shard = protocol::shard_of(protocol::key_hash(seed, key), session_->shard_count());
    const std::uint64_t cost = is_new ? protocol::footprint(key.size(), value_.size()) : 0;
    if (is_new && !session_->try_charge(shard, cost)) {
      ++credit_waits_;
      ++waiting_;
      session_->charge(shard, cost, callback());
      wait_until_at_most(0);
    }
    batch.put(shard, kContainer, key, value_, cost);
  }

  client::Done callback() {
    return [this](const std::exception_ptr& error) {
      --waiting_;
      if (error) error_ = error;
    };
  }

  void wait_until_at_most(unsigned calls) {
    while (waiting_ > calls) loop_.run_once(transport::EventLoop::kForever);
    if (error_) std::rethrow_exception(error_);
  }

  transport::EventLoop loop_;
  std::shared_ptr<client::HeapSession> session_;
  std::string value_;
  std::uint64_t batch_bytes_;
  unsigned waiting_ = 0;
  std::uint64_t credit_waits_ = 0;
  std::exception_ptr error_;
};

class WriteStream : public Scenario {
 public:
  WriteStream() {
    rig_.cores = 1;
    rig_.data_bytes = kGiB;
  }

  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add_bytes("--value", value_bytes_, "The size of each value");
    flags.add_bytes("--batch", batch_bytes_, "The size of each batch");
  }

  Report run() override {
    return rig_.run({.measure = [this](Parent&) {
      const std::uint64_t keys = rig_.data_bytes / std::max<std::uint64_t>(value_bytes_, 1);
      Writer writer(value_bytes_, std::max<std::uint64_t>(batch_bytes_, 1));
      Report report;
      report.set("load", writer.write(keys, true));
      report.set("overwrite", writer.write(keys, false));
      return report.set("wrong", writer.finish() == keys ? 0 : 1);
    }});
  }

 private:
  Rig rig_;
  std::uint64_t value_bytes_ = 256;
  std::uint64_t batch_bytes_ = client::WriteBatch::kUsualBytes;
};

const Registered<WriteStream> kWriteStream(
    "write-stream", "Saves records through the session alone, from one thread");

}  // namespace
}  // namespace farheap::bench
