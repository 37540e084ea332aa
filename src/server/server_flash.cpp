#include "server/server_flash.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "base/random_id.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "server/store/memory_plan.hpp"

namespace farheap::server {

FlashOptions ServerFlash::open(const ServerOptions& options, std::uint64_t memory_bytes) {
  if (options.flash_file.empty()) return {};
  if (options.capacity_bytes < memory_bytes || options.capacity_bytes > kMaxCapacityBytes) {
    throw InvalidArgument(
        fmt::format("with a flash_file, set capacity to between the memory of {} and {}",
                    format_bytes(memory_bytes), format_bytes(kMaxCapacityBytes)));
  }
  const ServerOptions::FlashTrial& trial = options.flash_trial;
  // Each worker has a block open, and those must be a small part of the file. A block must also be
  // large enough for the largest value.
  constexpr std::uint64_t kLeastBlocksPerWorker = 16;
  const std::uint64_t least_bytes = options.workers * kLeastBlocksPerWorker * 2 * kMostSpilledBytes;
  const std::uint64_t bytes =
      trial.file_bytes != 0 ? trial.file_bytes
                            : std::max(kFlashBytesPerStored * options.capacity_bytes, least_bytes);
  FlashOptions flash{.device = &file_.emplace(options.flash_file, flash_page_end(bytes)),
                     .memory_bytes = memory_bytes,
                     .salt = random_id(),
                     .spills_everything = trial.spills_everything};
  flash.block_bytes =
      std::clamp<std::uint64_t>(std::bit_floor(bytes / kLeastBlocksPerWorker / options.workers),
                                64 * kKiB, flash.block_bytes);
  if (trial.fault_percent != 0) {
    flash.device = &faulty_.emplace(
        *file_, FaultyFlash::Faults{.percent = trial.fault_percent, .seed = flash.salt},
        [] { return Clock::now(); });
  }
  return flash;
}

}  // namespace farheap::server
