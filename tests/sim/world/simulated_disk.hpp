// A disk in memory, which outlives the servers that use it and fails in every way that a real one
// may. One seed always gives the same failures. For one thread.
#pragma once

#include <deque>
#include <optional>
#include <random>

#include "base/clock.hpp"
#include "server/disk/disk.hpp"

namespace farheap::sim {

class SimulatedDisk final : public server::Disk {
 public:
  /// The contents of each file.
  using Image = std::map<std::string, std::string>;

  explicit SimulatedDisk(std::uint64_t seed = 1) : random_(seed), mark_random_(~seed) {}

  /// Called whenever a change is asked for. The driver then arranges for a `step()`.
  std::function<void()> on_request;
  /// Completes the oldest change to a file of its choice. False if none is waiting.
  bool step();
  /// If set, renames of the `synced` mark call this instead, and wait for a `step_mark()`.
  std::function<void()> on_mark_request;
  bool step_mark();
  /// Those renames are timed by a stream of their own, so that they shift no other draw of a seed.
  std::uint64_t draw_for_mark(std::uint64_t bound) { return mark_random_() % bound; }

  /// Abandons the changes that wait. Of all that was not synced, any sectors
  /// may be left, in any order, and the rest are zeros or garbage.
  void cut_power();
  /// What a power cut would be sure to leave.
  Image image() const;
  /// Makes it an old disk, or with no files an empty one.
  void restore(const Image& image);
  /// Flips a bit, or wipes a sector, in a file whose name starts so. False if there is none.
  bool corrupt(std::string_view prefix = {});
  /// Garbles the end of the newest segment, from a block of its choice.
  void garble_end_of_log();
  /// Reads of files whose names start so fail, until it is called with nothing.
  void fail_reads(std::optional<std::string> prefix) { unreadable_prefix_ = std::move(prefix); }
  /// The next append fails so, and writes nothing.
  void fail_next_append(std::errc error) { next_append_error_ = std::make_error_code(error); }
  /// Appends that would pass this fail.
  void set_capacity(std::uint64_t bytes) { capacity_bytes_ = bytes; }
  /// The next sync fails and loses its bytes. Later ones succeed, as on Linux.
  void fail_next_sync() { fails_next_sync_ = true; }
  /// While it is set, syncs and removals of unfinished checkpoints fail.
  bool fails_checkpoints = false;

  /// The driver makes each later change take so much longer. A batch of the log is two changes.
  /// Until it is called with nothing, that replaces the driver's random stalls.
  void slow_down_by(std::optional<Duration> delay) { extra_delay_ = delay; }
  std::optional<Duration> extra_delay() const { return extra_delay_; }

  std::uint64_t used_bytes() const;
  std::uint64_t written_bytes() const { return written_bytes_; }

  void append(const std::string& file, std::string_view bytes, Done done) override;
  void sync(const std::string& file, Done done) override;
  void rename(const std::string& file, const std::string& to, Done done) override;
  void remove(const std::string& file, Done done) override;
  void in_background(std::function<void()> reads) override;
  std::map<std::string, std::uint64_t> list() override;
  void read(const std::string& file, std::uint64_t offset, std::span<char> into) override;
  void finish() override;
  void abandon() override;

 private:
  struct File {
    std::string bytes;
    std::optional<std::size_t> synced_bytes;  // Empty while even its name may be lost.
  };

  struct Change {
    std::string file;
    std::function<std::error_code()> make;
    Done done;
  };

  void request(Change change);
  bool fails_for(const std::string& file) const;
  void tear(File& file);
  void spoil_sector(std::string& bytes, std::size_t offset);
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  std::mt19937_64 random_;
  std::mt19937_64 mark_random_;
  std::map<std::string, File> files_;
  std::deque<Change> waiting_;
  std::deque<Change> waiting_marks_;
  std::uint64_t capacity_bytes_ = UINT64_MAX;
  std::uint64_t written_bytes_ = 0;
  std::optional<Duration> extra_delay_;
  bool fails_next_sync_ = false;
  std::error_code next_append_error_;
  std::optional<std::string> unreadable_prefix_;
};

}  // namespace farheap::sim
