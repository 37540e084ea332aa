#include "scenarios/server_store/lone_server.hpp"

#include <thread>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "job/content.hpp"
#include "protocol/checksum.hpp"
#include "protocol/write_record.hpp"
#include "server/replica/datagram_reads.hpp"

namespace farheap::bench {
namespace {

constexpr protocol::HeapId kHeap = 1;
constexpr protocol::ContainerId kContainer = 1;
constexpr std::uint64_t kFramesInWindow = 256;

std::string_view bytes_of(const std::uint64_t& key) {
  return {reinterpret_cast<const char*>(&key), sizeof key};
}

}  // namespace

LoneServer::LoneServer(std::uint64_t capacity_bytes, server::Archive* archive, std::size_t threads)
    : holdings_(1, {.capacity_bytes = capacity_bytes, .lanes = threads}),
      lane_(holdings_.store().lane(0)),
      writer_(holdings_, 0, *this) {
  if (archive != nullptr) {
    archive->restore(holdings_);
    holdings_.list_doubts({});
    checkpointer_.emplace(archive->log(), holdings_, lane_, static_cast<Outputs&>(*this), upkeep_,
                          merger_);
  }
  lane_.enter();
  protocol::HeapRecord record{.heap = kHeap, .epoch = 1, .owner_epoch = 1};
  record.shards.assign(kShards, {.epoch = 1, .members = {{1}, {2}}});
  owner_ = {holdings_.offer(lane_, record), 1};
  for (protocol::ShardIndex shard = 0; shard < kShards; ++shard) {
    server::ShardCopy& copy = owner_.heap->shard(shard);
    copy.mark_compared(record.shards[shard], holdings_.self(), copy.state().extent);
  }
}

void LoneServer::add(std::uint64_t key, std::uint32_t value_bytes, bool erased) {
  value_.resize(value_bytes);
  fill_content(value_, key);
  const std::uint64_t hash =
      protocol::key_hash(protocol::container_seed(kHeap, kContainer), bytes_of(key));
  const protocol::WriteRecord record{kContainer, protocol::object_checksum(hash, value_), erased,
                                     bytes_of(key), value_};
  Stream& stream = streams_.at(protocol::shard_of(hash, kShards));
  stream.records.resize(stream.records.size() + record.encoded_bytes());
  record.encode(stream.records.data() + stream.records.size() - record.encoded_bytes());
  ++stream.waiting;
  ++writes_;
  written_bytes_ += record.encoded_bytes();
  waiting_bytes_ += record.encoded_bytes();
  if (waiting_bytes_ >= frame_bytes_) apply();
}

void LoneServer::apply() {
  protocol::Write write;
  for (protocol::ShardIndex shard = 0; shard < kShards; ++shard) {
    Stream& stream = streams_.at(shard);
    stream.sent_before.push_back(stream.sent);
    while (stream.sent_before.size() > unsaved_frames_) stream.sent_before.pop_front();
    write.sections.push_back(
        {shard, 1, {1, stream.sent_before.front()}, stream.sent + 1, stream.records});
  }
  const Instant start = slice_start_ = Clock::now();
  const protocol::Written written = writer_.apply(owner_, write);
  serve_reads();
  if (checkpointer_) write_to_disk(*checkpointer_);
  while (tidy()) serve_reads();
  time_ += Clock::now() - start;

  const auto is_taken = [](protocol::DataStatus status) {
    return status == protocol::DataStatus::kOk || status == protocol::DataStatus::kKept;
  };
  if (std::ranges::count_if(written.sections, is_taken) != kShards) {
    throw Error("the store refused a write");
  }
  for (Stream& stream : streams_) {
    stream.sent += std::exchange(stream.waiting, 0);
    stream.records.clear();
  }
  waiting_bytes_ = 0;
}

void LoneServer::write_to_disk(server::Checkpointer& checkpointer) {
  checkpointer.tick(Clock::now());
  checkpointer.keep_pace(waiting_bytes_);
  server::Log& log = holdings_.archive()->log();
  log.sync_through(log.last());
  // An owner's window would stop it here.
  if (log.last() - log.synced() < kShards * kFramesInWindow) return;
  const Instant start = Clock::now();
  while (log.last() - log.synced() >= kShards * kFramesInWindow) std::this_thread::yield();
  slice_start_ = Clock::now();
  time_ -= slice_start_ - start;
}

bool LoneServer::tidy() {
  for (protocol::ShardIndex index = 0; index < kShards; ++index) {
    server::ShardCopy& shard = owner_.heap->shard(index);
    for (bool more = shard.claim_upkeep(); more; serve_reads()) more = shard.keep_up(lane_).more;
  }
  lane_.quiesce();
  return lane_.tidy();
}

void LoneServer::serve_reads() {
  const Instant now = Clock::now();
  slices_.record(now - std::exchange(slice_start_, now));
  // A server touches fresh memory in steps of its own, which are neither slices nor writes.
  if (!prefaulter_.step(false)) return;
  slice_start_ = Clock::now();
  time_ -= slice_start_ - now;
}

Report LoneServer::end_phase() {
  apply();
  const auto per = [](auto amount, auto unit) {
    return static_cast<double>(amount) / static_cast<double>(unit);
  };
  const server::PagePool& pages = holdings_.store().pages();
  Report report;
  report.set("ns_per_write", per(std::chrono::nanoseconds(time_).count(), writes_))
      .set("moved_per_written_byte", per(lane_.moved_bytes() - moved_before_, written_bytes_))
      .set("memory_per_footprint_byte", per(pages.taken_bytes(), footprint_bytes()))
      .set("peak_memory_mib", pages.touched_bytes() / kMiB)
      .set("slice_p99_us", slices_.quantile_us(0.99))
      .set("slice_p999_us", slices_.quantile_us(0.999));
  slices_ = {};
  time_ = {};
  writes_ = written_bytes_ = 0;
  moved_before_ = lane_.moved_bytes();
  return report;
}

Duration LoneServer::read(const std::vector<std::uint64_t>& keys, std::size_t per_request,
                          std::uint64_t& wrong) {
  server::DatagramReads reads(holdings_.counts(0));
  std::array<char, protocol::kMaxReadRequestBytes> buffer{};
  Duration time{};
  for (std::size_t first = 0; first + per_request <= keys.size(); first += per_request) {
    const auto asked = std::span(keys).subspan(first, per_request);
    protocol::ReadRequestBuilder request(buffer);
    for (const std::uint64_t& key : asked) wrong += request.add(kContainer, bytes_of(key)) ? 0 : 1;

    const Instant start = Clock::now();
    reads.clear();
    reads.add(owner_, request.finish(0));

    protocol::ReadReplyParser reply(reads.answer(0, {}));
    time += Clock::now() - start;

    for (const std::uint64_t key : asked) {
      protocol::ReadItem item;
      const bool found = reply.next(item) && item.status == protocol::ReadStatus::kFound;
      wrong += found && content_matches(item.value, key) ? 0 : 1;
    }
  }
  return time;
}

}  // namespace farheap::bench
