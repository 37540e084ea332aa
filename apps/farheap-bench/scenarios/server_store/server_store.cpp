// `farheap-bench server-store`: what a write, a read and compaction cost one worker, apart from the
// network, as objects are overwritten, resized and freed.
#include <fmt/format.h>

#include "base/units.hpp"
#include "harness/random.hpp"
#include "harness/scenario.hpp"
#include "job/value_sizes.hpp"
#include "scenarios/server_store/lone_server.hpp"

namespace farheap::bench {
namespace {

constexpr double kSigma = 0.7;

class ServerStore : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--data", data_bytes_, "The bytes of values that the server holds");
  }

  Report run() override {
    LoneServer server(4 * data_bytes_);
    const ValueSizes small(256, kSigma);
    const ValueSizes large(4096, kSigma);
    const std::uint64_t keys = data_bytes_ / 256;
    Random random(1);
    Report report;
    const auto end_phase = [&](std::string_view name) {
      const Report phase = server.end_phase();
      note(fmt::format("{}: {}", name, phase.json()));
      report.set(name, phase);
    };

    for (std::uint64_t key = 0; key < keys; ++key) server.put(key, small.of(scatter(key)));
    end_phase("load");
    const std::uint64_t full_bytes = server.footprint_bytes();

    const auto overwrite = [&](std::string_view name, std::size_t frame_bytes,
                               std::size_t unsaved) {
      server.shape_frames(frame_bytes, unsaved);
      for (std::uint64_t i = 0; i < keys / 2; ++i) {
        const std::uint64_t key = random.below(keys);
        server.put(key, small.of(scatter(key)));
      }
      end_phase(name);
    };
    overwrite("overwrite_in_full_windows", 128 * kKiB, 16);
    overwrite("overwrite_in_small_frames", 16 * kKiB, 2);
    overwrite("overwrite", 64 * kKiB, 1);

    for (std::uint64_t i = 0; i < keys; ++i)
      server.put(random.below(keys), small.of(random.next()));
    end_phase("resize");

    std::uint64_t wrong = 0;
    std::vector<std::uint64_t> sample(keys / 8);
    for (const std::size_t per_request : {1, 5, 32}) {
      for (std::uint64_t& key : sample) key = random.below(keys);
      const Duration time = server.read(sample, per_request, wrong);
      report.set(fmt::format("ns_per_read_of_{}", per_request),
                 to_us(time) * 1e3 / static_cast<double>(sample.size()));
    }

    // Nine in ten small objects give way to large ones, with the server as full throughout.
    for (std::uint64_t key = 0, fresh = keys; key < keys; ++key) {
      if (random.below(10) != 0) server.erase(key * kKeyStride % keys);
      if (key % kErasesPerRefill != 0) continue;
      for (std::uint64_t held = server.footprint_bytes(); held < full_bytes;) {
        const std::uint32_t bytes = large.of(random.next());
        server.put(fresh++, bytes);
        held += protocol::footprint(sizeof key, bytes);
      }
    }
    end_phase("drift");
    return report.set("wrong", wrong);
  }

  static constexpr std::uint64_t kKeyStride = 1'000'003;  // A prime, so every key comes up once.
  static constexpr std::uint64_t kErasesPerRefill = 4096;

  std::uint64_t data_bytes_ = 1600 * kMiB;
};

const Registered<ServerStore> kServerStore("server-store",
                                           "Times a server's store apart from the network");

}  // namespace
}  // namespace farheap::bench
