// `farheap-bench server-disk`: what a disk costs one worker, how much it writes and keeps there,
// and how fast it loads that again.
#include <numeric>

#include "base/units.hpp"
#include "cluster/scratch.hpp"
#include "harness/random.hpp"
#include "harness/scenario.hpp"
#include "job/value_sizes.hpp"
#include "scenarios/server_store/lone_server.hpp"
#include "server/disk/file_disk.hpp"

namespace farheap::bench {
namespace {

class ServerDisk : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--data", data_bytes_, "The bytes of values that the server holds");
    flags.add("--passes", passes_, "How many times as much is then overwritten");
    flags.add("--threads", threads_, "Threads that load it");
  }

  Report run() override {
    const cluster::ScratchFolder folder;
    Report report;
    write(folder.path(), report);

    server::FileDisk disk(folder.path());
    const double read_rate = time_reading(disk);
    server::Archive archive(disk);
    const Instant start = Clock::now();
    LoneServer server(4 * data_bytes_, &archive, std::max(threads_, 1U));
    const double load_rate = ratio(stored_bytes_, to_us(Clock::now() - start));

    std::vector<std::uint64_t> all(keys());
    std::iota(all.begin(), all.end(), 0);
    std::uint64_t wrong = server.footprint_bytes() >= footprint_bytes_ ? 0 : 1;
    server.read(all, 1, wrong);
    return report.set("disk_read_mb_per_s", read_rate)
        .set("load_stored_mb_per_s", load_rate)
        .set("loaded_files_per_stored", ratio(archive.log().disk_bytes(), stored_bytes_))
        .set("wrong", wrong);
  }

  void write(const std::filesystem::path& folder, Report& report) {
    server::FileDisk disk(folder);
    server::initialise_disk(disk, {.server = 1});
    server::Archive archive(disk);
    LoneServer server(4 * data_bytes_, &archive);
    const ValueSizes sizes(kValueBytes, 0.7);
    std::uint64_t saved_bytes = 0;
    const auto put = [&](std::uint64_t key) {
      const std::uint32_t bytes = sizes.of(scatter(key));
      server.put(key, bytes);
      saved_bytes += sizeof key + bytes;
    };
    for (std::uint64_t key = 0; key < keys(); ++key) put(key);
    report.set("insert", server.end_phase());
    stored_bytes_ = std::exchange(saved_bytes, 0);
    footprint_bytes_ = server.footprint_bytes();
    disk.finish();

    const std::uint64_t written_before = archive.log().written_bytes();
    std::uint64_t most_bytes = 0;
    Random random(1);
    for (std::uint64_t count = 0; ratio(count, keys()) < passes_; ++count) {
      put(random.below(keys()));
      if (count % kWritesPerLook == 0) most_bytes = std::max(most_bytes, bytes_in(folder));
    }
    if (saved_bytes == 0) return;
    report.set("overwrite", server.end_phase());
    disk.finish();
    report.set("most_files_per_stored", ratio(most_bytes, stored_bytes_))
        .set("written_per_saved",
             ratio(archive.log().written_bytes() - written_before, saved_bytes));
  }

  static std::uint64_t bytes_in(const std::filesystem::path& folder) {
    std::uint64_t sum = 0;
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      std::error_code gone;
      const std::uint64_t bytes = entry.file_size(gone);
      sum += gone ? 0 : bytes;
    }
    return sum;
  }

  /// In MB/s, with one read at a time.
  static double time_reading(server::Disk& disk) {
    struct alignas(server::kDiskBlockBytes) Buffer : std::array<char, 16 * kMiB> {};
    const auto buffer = std::make_unique<Buffer>();
    std::uint64_t sum = 0;
    const Instant start = Clock::now();
    for (const auto& [file, bytes] : disk.list()) {
      for (std::uint64_t at = 0; at < bytes; at += buffer->size()) {
        disk.read(file, at, std::span(*buffer).first(std::min(buffer->size(), bytes - at)));
      }
      sum += bytes;
    }
    return ratio(sum, to_us(Clock::now() - start));
  }

  static double ratio(auto amount, auto unit) {
    return static_cast<double>(amount) / static_cast<double>(unit);
  }
  std::uint64_t keys() const { return data_bytes_ / kValueBytes; }

  static constexpr std::uint32_t kValueBytes = 256;
  static constexpr std::uint64_t kWritesPerLook = 8192;

  std::uint64_t data_bytes_ = 1600 * kMiB;
  double passes_ = 3;
  std::uint32_t threads_ = 8;
  std::uint64_t stored_bytes_ = 0;  // Of keys and values.
  std::uint64_t footprint_bytes_ = 0;
};

const Registered<ServerDisk> kServerDisk("server-disk",
                                         "Times a server's log, its checkpoints and its restart");

}  // namespace
}  // namespace farheap::bench
