#include "client/pool_access.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

#include "base/system_error.hpp"
#include "farheap/errors.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::client {

std::string pool_or_default(const std::string& pool) {
  const char* from_environment = std::getenv("FARHEAP_POOL");  // NOLINT(concurrency-mt-unsafe)
  return pool.empty() && from_environment != nullptr ? from_environment : pool;
}

std::vector<std::string> coordinators_in(const std::string& pool) {
  if (pool.empty()) {
    throw InvalidArgument(
        "no pool is named: set FARHEAP_POOL or HeapOptions::pool to the coordinators' addresses, "
        "which `farheap cluster up` prints");
  }
  std::vector<std::string> coordinators;
  for (const transport::Address& address : transport::Address::parse_list(pool))
    coordinators.push_back(address.text());
  return coordinators;
}

ProgramKey load_credentials(const std::string& key_file) {
  const std::filesystem::path file = key_file.empty() ? transport::default_key_file() : key_file;
  transport::Credentials key = transport::Credentials::load(file);
  std::error_code no_current_folder;
  return ProgramKey(std::move(key), std::filesystem::absolute(file, no_current_folder));
}

LinkEnd to_link_end(const transport::CloseReason& reason) {
  using Kind = transport::CloseReason::Kind;
  LinkEnd end{.message = reason.message};
  if (reason.kind == Kind::kWrongKey) end.kind = LinkEnd::Kind::kWrongKey;
  if (reason.message.ends_with(kOutOfDescriptorsHint)) end.kind = LinkEnd::Kind::kNoDescriptor;
  if (reason.kind == Kind::kWrongVersion || reason.kind == Kind::kMalformed) {
    end.kind = LinkEnd::Kind::kIncompatible;
  }
  return end;
}

void check_heap_name(std::string_view name) {
  if (name.empty() || name.size() > protocol::kMaxNameBytes) {
    throw InvalidArgument("a heap's name must have 1 to 255 bytes");
  }
}

void check_public_name(std::string_view name) {
  check_heap_name(name);
  if (std::ranges::any_of(name, absl::ascii_iscntrl))
    throw InvalidArgument("a heap's name must have no control characters");
}

Duration checked_timeout(std::chrono::milliseconds timeout) {
  if (timeout <= std::chrono::milliseconds::zero())
    throw InvalidArgument("HeapOptions::timeout must be positive");
  return checked_duration("timeout", timeout);
}

Duration checked_duration(std::string_view option, std::chrono::milliseconds time) {
  if (time < std::chrono::milliseconds::zero())
    throw InvalidArgument("HeapOptions::" + std::string(option) + " must not be negative");
  return std::min<std::chrono::milliseconds>(time, std::chrono::years(1));
}

}  // namespace farheap::client
