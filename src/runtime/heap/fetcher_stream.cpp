// The fetches that go over a stream: large objects, and those that no datagram brought.
#include <utility>

#include "base/check.hpp"
#include "base/mapping.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "protocol/datagram_read.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/fetcher.hpp"

namespace farheap::runtime {
namespace {

// A value arrives in a frame, and is copied aside if its entry must wait for room.
constexpr std::size_t kCopiesInTransit = 2;
constexpr std::size_t kSmallestWorthReserving = kMiB;

bool is_data_lost(const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (const DataLost&) {
  return true;
} catch (...) {
  return false;
}

}  // namespace

void Fetcher::needs_stream(client::Read& read, std::size_t value_bytes) {
  take_over(as_fetch(read));
  turn_to_stream(as_fetch(read), value_bytes);
}

void Fetcher::turn_to_stream(Fetch& fetch, std::size_t value_bytes) {
  if (value_bytes > fetch.most_bytes) return withdraw(fetch);
  ++stream_reads_;
  // It has its answer, and lacks only room or an error.
  if (fetch.is_ruled_out()) return on_stream_reply({.fetch = &fetch}, std::nullopt);
  const StreamRead wanted{.fetch = &fetch, .value_bytes = value_bytes};
  if (value_bytes == 0) {
    engine_.background().keep_awake(heap_);  // A link may be trying its path.
    return read_stream(wanted);
  }
  {
    const std::lock_guard lock(mutex_);
    waiting_sized_.push_back(wanted);
  }
  start_sized_reads();
}

// Needs the lock.
bool Fetcher::may_start_sized_read() const {
  return sized_bytes_in_flight_ < engine_.write_back().allowance_bytes() / 2;
}

bool Fetcher::try_count_as_sized(StreamRead& read, std::size_t value_bytes) {
  const std::lock_guard lock(mutex_);
  if (!waiting_sized_.empty() || !may_start_sized_read()) return false;
  read.value_bytes = value_bytes;
  sized_bytes_in_flight_ += value_bytes;
  return true;
}

void Fetcher::start_sized_reads() {
  while (true) {
    StreamRead read{};
    {
      const std::lock_guard lock(mutex_);
      if (waiting_sized_.empty() || !may_start_sized_read()) return;
      read = waiting_sized_.front();
      waiting_sized_.pop_front();
      sized_bytes_in_flight_ += read.value_bytes;
    }
    if (read.value_bytes < kSmallestWorthReserving) {
      read_stream(read);
      continue;
    }
    engine_.background().spawn([this, read]() mutable {
      read.room = engine_.reserve_for_read(kCopiesInTransit * read.value_bytes, read.value_bytes,
                                           heap_.timeout(), read.fetch->started);
      read_stream(read);
    });
  }
}

void Fetcher::read_stream(const StreamRead& read) {
  FARHEAP_CHECK(!read.fetch->is_ruled_out());
  const auto reply = [this, read](std::exception_ptr error, std::optional<std::string_view> value) {
    if (!error) return on_stream_reply(read, value);
    if (read.fetch->space->source().mirrors(read.fetch->key) && is_data_lost(error)) {
      return engine_.background().spawn([this, read, error] { read_mirrors(read, error); });
    }
    fail(*read.fetch, std::move(error));
    end_stream_read(read);
  };
  if (stopped_) {
    engine_.background().loop().post([this, reply] { reply(heap_.outbox().failure(), {}); });
  } else {
    heap_.session().read(read.fetch->container, read.fetch->key, read.value_bytes, reply);
  }
}

void Fetcher::read_mirrors(const StreamRead& read, std::exception_ptr loss) {
  std::optional<std::optional<std::string>> record;
  try {
    record = heap_.hooks().recover(*read.fetch->space, read.fetch->key);
  } catch (const Error&) {
    loss = std::current_exception();
  }
  if (record) return on_stream_reply(read, *record);
  fail(*read.fetch, std::move(loss));
  end_stream_read(read);
}

void Fetcher::on_stream_reply(StreamRead read, std::optional<std::string_view> value) {
  const bool exists = value.has_value();
  if (auto loss =
          exists ? nullptr : heap_.hooks().loss_if_absent(*read.fetch->space, read.fetch->key)) {
    fail(*read.fetch, std::move(loss));
    return end_stream_read(read);
  }
  const std::string_view bytes = value.value_or(std::string_view());
  choose_queue(*read.fetch, bytes.size());
  const Allocation wanted = allocation_for(*read.fetch, bytes.size());
  if (Entry* entry = engine_.try_allocate(wanted)) {
    install(*read.fetch, *entry, exists, bytes, Clock::now());
    return end_stream_read(read);
  }
  // Reads of unknown size all go at once, so not all their large values can wait here for room.
  if (read.value_bytes == 0 && bytes.size() > protocol::kMaxDatagramValueBytes &&
      !try_count_as_sized(read, bytes.size())) {
    turn_to_stream(*read.fetch, bytes.size());
    return end_stream_read(read);
  }
  engine_.background().spawn([this, read, exists, wanted, bytes = std::string(bytes)]() mutable {
    try {
      Entry* entry = engine_.allocate(
          wanted, heap_.timeout(), [this] { return stopped_.load(); }, read.fetch->started);
      if (entry == nullptr) std::rethrow_exception(heap_.outbox().failure());
      install(*read.fetch, *entry, exists, bytes, Clock::now());
    } catch (...) {
      fail(*read.fetch, std::current_exception());
    }
    free_large(bytes);
    end_stream_read(read);
  });
}

void Fetcher::end_stream_read(const StreamRead& read) {
  {
    const std::lock_guard lock(mutex_);
    sized_bytes_in_flight_ -= read.value_bytes;
  }
  start_sized_reads();
  --stream_reads_;
}

}  // namespace farheap::runtime
