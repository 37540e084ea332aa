// One worker's store and write path with no network, timed as the worker would experience it.
#pragma once

#include <array>
#include <deque>
#include <string>
#include <vector>

#include "harness/histogram.hpp"
#include "server/disk/checkpointer.hpp"
#include "server/replica/stream_writer.hpp"
#include "server/store/prefaulter.hpp"

namespace farheap::bench {

class LoneServer final : private server::Outputs {
 public:
  /// It loads the archive, if any, with so many threads.
  explicit LoneServer(std::uint64_t capacity_bytes, server::Archive* archive = nullptr,
                      std::size_t threads = 1);

  void put(std::uint64_t key, std::uint32_t value_bytes) { add(key, value_bytes, false); }
  void erase(std::uint64_t key) { add(key, 0, true); }
  std::uint64_t footprint_bytes() { return holdings_.ledger().server_balance().used_bytes; }

  /// From now on, frames are of this size, and a watermark passes each so many frames later.
  void shape_frames(std::size_t bytes, std::size_t unsaved_frames) {
    frame_bytes_ = bytes;
    unsaved_frames_ = unsaved_frames;
  }
  /// Applies what is waiting, and reports on the writes since the last call.
  Report end_phase();
  /// Reads the keys in requests of `per_request`. Returns the time, and counts wrong answers.
  Duration read(const std::vector<std::uint64_t>& keys, std::size_t per_request,
                std::uint64_t& wrong);

 private:
  /// What one of the main job's eight servers holds.
  static constexpr std::uint32_t kShards = 16;

  struct Stream {
    std::string records;
    std::uint64_t sent = 0;
    std::uint64_t waiting = 0;
    std::deque<std::uint64_t> sent_before;  // Each of the unsaved frames.
  };

  void add(std::uint64_t key, std::uint32_t value_bytes, bool erased);
  void apply();
  bool tidy();
  void write_to_disk(server::Checkpointer& checkpointer);

  void send(server::ConnectionId /*connection*/, std::string /*frame*/) override {}
  server::ConnectionId dial(protocol::ServerId /*server*/,
                            const std::string& /*address*/) override {
    return 0;
  }
  void close(server::ConnectionId /*connection*/) override {}
  void tell_coordinators(const protocol::ControlMessage& /*message*/) override {}
  void report_soon() override {}
  void serve_reads() override;

  server::Holdings holdings_;
  server::Lane& lane_;
  server::StreamWriter writer_;
  server::Prefaulter prefaulter_{holdings_.store().pages()};
  server::UpkeepQueue upkeep_;
  server::PageMerger merger_{holdings_, 0, *this, upkeep_};
  std::optional<server::Checkpointer> checkpointer_;
  server::Owner owner_;
  std::array<Stream, kShards> streams_;
  std::string value_;
  std::size_t waiting_bytes_ = 0;
  std::size_t frame_bytes_ = std::size_t{64} << 10;
  std::size_t unsaved_frames_ = 1;

  Instant slice_start_;
  Histogram slices_;
  Duration time_{};
  std::uint64_t writes_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t moved_before_ = 0;
};

}  // namespace farheap::bench
