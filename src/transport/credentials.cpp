#include "transport/credentials.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "transport/openssl.hpp"

namespace farheap::transport {
namespace {

constexpr std::string_view kFileTag = "farheap-key-1";
constexpr std::size_t kMaxFileBytes = 512;
constexpr std::string_view kReadOnlySuffix = "+read-only";

}  // namespace

Identity Identity::of_key(std::string_view key_name) {
  const bool only_reads = key_name.ends_with(kReadOnlySuffix);
  if (only_reads) key_name.remove_suffix(kReadOnlySuffix.size());
  return {std::string(key_name), only_reads};
}

std::string Identity::key_name() const {
  return only_reads ? tenant + std::string(kReadOnlySuffix) : tenant;
}

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= 64 && std::ranges::all_of(name, [](char c) {
    return absl::ascii_isalnum(c) || c == '.' || c == '_' || c == '-';
  });
}

Credentials Credentials::generate_pool_secret() {
  Credentials secret;
  fill_random(std::as_writable_bytes(std::span(secret.key)));
  return secret;
}

Credentials::Key Credentials::derive(std::string_view purpose) const {
  return hmac_sha256(key, purpose);
}

std::string Credentials::fingerprint(std::string_view text) const {
  const Key sum = derive(fmt::format("fingerprint {}", text));
  return fmt::format("{:02x}", fmt::join(std::span(sum).first(16), ""));
}

Credentials Credentials::for_tenant(std::string_view tenant, std::uint64_t generation) const {
  return for_holder({std::string(tenant)}, generation);
}

Credentials Credentials::for_holder(const Identity& holder, std::uint64_t generation) const {
  const std::string& tenant = holder.tenant;
  if (!is_valid_name(tenant)) {
    throw InvalidArgument(fmt::format(
        "\"{}\" is not a tenant's name: use 1 to 64 letters, digits, '.', '_' and '-'", tenant));
  }
  if (!identity.is_pool() && identity != holder) {
    throw AccessDenied(fmt::format("the key is tenant {}'s, and cannot act for tenant {}",
                                   identity.key_name(), holder.key_name()));
  }
  if (!identity.is_pool()) return *this;
  const std::string suffix = generation == 0 ? "" : fmt::format(" {}", generation);
  return {holder, derive(fmt::format("tenant {}{}", holder.key_name(), suffix))};
}

Credentials Credentials::parse(std::string_view text) {
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  const bool pool = words.size() == 3 && words[1] == "pool";
  const bool tenant =
      words.size() == 4 && words[1] == "tenant" && is_valid_name(Identity::of_key(words[2]).tenant);
  Credentials parsed;
  if (!(pool || tenant) || words[0] != kFileTag || words.back().size() != 2 * parsed.key.size() ||
      !std::ranges::all_of(words.back(), absl::ascii_isxdigit)) {
    // The text is never quoted, because it may be most of a secret.
    throw InvalidArgument(fmt::format(
        R"(not a farheap key: expected "{0} pool HEX" or "{0} tenant NAME HEX", with 64 digits)",
        kFileTag));
  }
  if (tenant) parsed.identity = Identity::of_key(words[2]);
  std::ranges::copy(absl::HexStringToBytes(words.back()), parsed.key.begin());
  return parsed;
}

std::string read_key_file(const std::filesystem::path& path, std::size_t most_bytes) {
  const Uncancellable uncancellable;
  const std::string failure = "cannot read the key file " + path.string();
  std::string text(most_bytes, '\0');
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) throw_errno<InvalidArgument>(failure);
  text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  if (std::ferror(file.get()) != 0) throw_errno<InvalidArgument>(failure);
  return text;
}

void sync_key_file(const std::filesystem::path& path) {
  const Uncancellable uncancellable;
  const std::filesystem::path target = std::filesystem::canonical(path);
  for (const std::filesystem::path& part : {target, target.parent_path()}) {
    // The folder need not be readable, nor the file system writable.
    const FileDescriptor file(open(part.c_str(), O_RDONLY | O_CLOEXEC));
    if (file && fsync(file.get()) != 0 && errno != EINVAL && errno != EROFS) {
      throw_errno<InvalidArgument>("cannot sync the key file " + path.string());
    }
  }
}

Credentials Credentials::load(const std::filesystem::path& path) {
  const std::string text = read_key_file(path, kMaxFileBytes);
  try {
    return parse(text);
  } catch (const InvalidArgument& error) {
    throw InvalidArgument("cannot read the key file " + path.string() + ": " + error.what());
  }
}

std::string default_key_file() {
  const char* path = std::getenv("FARHEAP_KEY_FILE");
  if (path == nullptr || *path == '\0') {
    throw InvalidArgument(
        "no key was given: set FARHEAP_KEY_FILE to a key file (`farheap cluster up` prints one)");
  }
  return path;
}

std::string Credentials::to_text() const {
  return fmt::format("{} {} {}\n", kFileTag,
                     identity.is_pool() ? "pool" : "tenant " + identity.key_name(),
                     absl::BytesToHexString(std::string(key.begin(), key.end())));
}

void Credentials::save(const std::filesystem::path& path) const {
  const Uncancellable uncancellable;
  const std::string failure = "cannot create the key file " + path.string();
  const std::string text = to_text();
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      fsync(file.get()) != 0) {
    throw_errno<InvalidArgument>(failure);
  }
}

}  // namespace farheap::transport
