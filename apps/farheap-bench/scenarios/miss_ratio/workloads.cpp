#include "scenarios/miss_ratio/workloads.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <lzma.h>
#include <algorithm>
#include <array>
#include <fstream>
#include <functional>
#include <iterator>
#include <memory>

#include "base/system_error.hpp"
#include "job/checker.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

constexpr double kSigma = 0.7;

// Returns the size of each key's value.
std::vector<std::uint32_t> add_load(Workload& workload, std::uint64_t keys, double mean_bytes) {
  const ValueSizes law(mean_bytes, kSigma);
  std::vector<std::uint32_t> sizes;
  Random random(1);
  for (std::uint32_t key = 0; key < keys; ++key) {
    workload.load.push_back({key, sizes.emplace_back(law.of(Checker::key_of(key))), true});
    std::swap(workload.load.back(), workload.load[random.below(key + 1)]);
  }
  return sizes;
}

using PickKey = std::function<std::uint64_t(std::uint64_t step, std::uint64_t rank)>;

PickKey key_pattern(const std::string& name, std::uint64_t keys, std::uint64_t steps) {
  if (name == "main" || name == "flat" || name == "drifting") {
    return [](std::uint64_t, std::uint64_t rank) { return rank; };
  }
  if (name == "shifting") {  // All popularity moves to other keys, eight times.
    return [=](std::uint64_t step, std::uint64_t rank) {
      return rank + (step * 8 / steps * (keys / 8));
    };
  }
  if (name == "recent") {  // A new key comes every 20 steps, and cools as it ages.
    return [=](std::uint64_t step, std::uint64_t rank) { return (step / 20) + keys - rank; };
  }
  if (name == "scans") {  // A quarter of the time, ordinary reads pass over the keys in order.
    return [=](std::uint64_t step, std::uint64_t rank) {
      return step * 32 / steps % 4 == 1 ? step : rank;
    };
  }
  throw InvalidArgument(fmt::format(
      "a workload is main, flat, shifting, recent, scans or drifting, not \"{}\"", name));
}

std::string decompress(const std::string& packed, const std::string& path) {
  lzma_stream stream = LZMA_STREAM_INIT;
  const std::unique_ptr<lzma_stream, decltype(&lzma_end)> owner(&stream, lzma_end);
  lzma_ret status = lzma_stream_decoder(&stream, UINT64_MAX, LZMA_CONCATENATED);
  stream.next_in = reinterpret_cast<const std::uint8_t*>(packed.data());
  stream.avail_in = packed.size();
  std::string bytes;
  for (std::array<std::uint8_t, 1 << 16> block; status == LZMA_OK;) {
    stream.next_out = block.data();
    stream.avail_out = block.size();
    status = lzma_code(&stream, LZMA_FINISH);
    bytes.append(block.data(), stream.next_out);
  }
  if (status != LZMA_STREAM_END) throw InvalidArgument(path + " is not a whole xz file");
  return bytes;
}

}  // namespace

Workload Workload::generate(const std::string& name, std::uint64_t data_bytes, std::size_t steps) {
  const std::uint64_t keys = data_bytes / Checker::kMeanValueBytes;
  if (keys > UINT32_MAX) throw InvalidArgument("--data is too large for this scenario");
  const PickKey pick = key_pattern(name, keys, steps);
  const Zipf zipf(keys, name == "flat" ? 0.8 : 0.99);
  Workload workload{.name = name, .first_counted = steps / 2};
  std::vector<std::uint32_t> sizes = add_load(workload, keys, Checker::kMeanValueBytes);
  const ValueSizes drifting(Checker::kMeanValueBytes, kSigma);
  const bool drifts = name == "drifting";
  Random random(2);
  workload.steps.reserve(steps);
  for (std::uint64_t step = 0; step < steps; ++step) {
    const auto key = static_cast<std::uint32_t>(pick(step, zipf.draw(random)) % keys);
    const bool writes = random.unit() < 0.4;
    if (writes && drifts) {  // From a quarter of the usual size up to four times it.
      const double scale =
          std::exp2((4.0 * static_cast<double>(step) / static_cast<double>(steps)) - 2);
      sizes[key] = 1 + static_cast<std::uint32_t>(scale * drifting.of(random.next()));
    }
    workload.steps.push_back({key, sizes[key], writes});
  }
  return workload;
}

Workload Workload::from_trace(const std::string& path, std::uint64_t data_bytes) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw_errno<InvalidArgument>("cannot read " + path);
  std::string bytes(std::istreambuf_iterator<char>(file), {});
  if (path.ends_with(".xz")) bytes = decompress(bytes, path);
  if (bytes.empty() || bytes.size() % 4 != 0) {
    throw InvalidArgument(path + " is not a sequence of 32-bit keys");
  }
  Workload workload{.name = "trace"};
  absl::flat_hash_map<std::string_view, std::uint32_t> numbers;
  for (std::string_view rest = bytes; !rest.empty(); rest.remove_prefix(4)) {
    workload.steps.push_back(
        {numbers.try_emplace(rest.substr(0, 4), numbers.size()).first->second});
  }
  const std::uint64_t mean_bytes = std::clamp<std::uint64_t>(data_bytes / numbers.size(), 8, 4096);
  const auto sizes = add_load(workload, numbers.size(), static_cast<double>(mean_bytes));
  for (Step& step : workload.steps) step.bytes = sizes[step.key];
  return workload;
}

}  // namespace farheap::bench
