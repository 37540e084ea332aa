#include "tenant_access.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/system_error.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::cli {
namespace {

/// Room for the largest object beside its copies on their way out. Nothing is read twice.
constexpr std::size_t kCopyBudgetBytes = 384 * kMiB;

}  // namespace

TenantAccess::TenantAccess(const Access& access, const std::string& tenant)
    : key_(memfd_create("tenant-key", MFD_CLOEXEC)) {
  const std::string text = load_keys(access).settled_key(tenant).to_text();
  if (!key_ || write(key_.get(), text.data(), text.size()) != std::ssize(text)) {
    throw_errno("cannot hold the tenant's key");
  }
  const std::size_t budget = std::min(Runtime(RuntimeOptions{}).budget_bytes(), kCopyBudgetBytes);
  options_ = {.pool = find_pool(access),
              .key_file = fmt::format("/proc/self/fd/{}", key_.get()),
              .runtime = Runtime({.budget_bytes = budget})};
  options_.timeout = std::max<Milliseconds>(
      options_.timeout, std::chrono::ceil<std::chrono::milliseconds>(access.timeout));
}

Heap TenantAccess::open(const Json& about) {
  require_one_history(about);
  HeapOptions options = options_;
  options.create = false;
  Heap heap = Heap::open(get_name(about, "name"), options);
  if (fmt::format("{:016x}", inside(heap).id()) == about["id"].get<std::string>()) return heap;
  heap.close();
  throw NotFound(fmt::format("heap {} is no longer named {}, and another heap is",
                             text_of(about["id"]), text_of(about["name"])));
}

}  // namespace farheap::cli
