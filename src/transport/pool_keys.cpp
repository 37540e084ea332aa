#include "transport/pool_keys.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <sstream>

#include "base/file_access.hpp"
#include "base/file_descriptor.hpp"
#include "base/plain_text.hpp"
#include "base/random_id.hpp"
#include "base/system_error.hpp"
#include "base/uncancellable.hpp"
#include "base/units.hpp"

namespace farheap::transport {
namespace {

constexpr std::string_view kRotatedFileTag = "farheap-keys-1";
constexpr std::size_t kMaxSecretFileBytes = kMiB;

}  // namespace

std::string name_of_key(std::string_view tenant) {
  if (tenant.empty()) return "the pool's secret";
  const Identity holder = Identity::of_key(tenant);
  return fmt::format("tenant {}'s {}key", holder.tenant, holder.only_reads ? "read-only " : "");
}

PoolKeys PoolKeys::parse(std::string_view text) {
  if (!text.starts_with(kRotatedFileTag)) return PoolKeys(Credentials::parse(text));
  std::istringstream words = plain_stream(std::string(text.substr(kRotatedFileTag.size())));
  const auto next_word = [&] {
    std::string word;
    words >> word;
    return word;
  };
  const auto next_secret = [&] { return Credentials::parse("farheap-key-1 pool " + next_word()); };
  PoolKeys keys{Credentials()};
  try {
    for (std::string field; words >> field && field != "check";) {
      if (field == "step") {
        words >> keys.step_;
      } else if (field == "first") {
        keys.first_ = next_secret();
      } else if (field == "secret") {
        keys.newest_ = next_secret();
      } else if (field == "old" || field == "old-in-use") {
        keys.old_ = next_secret();
        keys.is_switched_ = field == "old";
      } else if (field == "tenant") {
        Generations& generations = keys.tenants_[next_word()];
        words >> generations.oldest >> generations.newest;
      } else {
        break;
      }
    }
  } catch (const InvalidArgument&) {
    words.setstate(std::ios::failbit);
  }
  if (next_word() != keys.fingerprint() || !next_word().empty()) {
    throw InvalidArgument("it was cut short or edited: copy it again");
  }
  return keys;
}

PoolKeys PoolKeys::load(const std::filesystem::path& path) {
  const std::string text = read_key_file(path, kMaxSecretFileBytes);
  try {
    return parse(text);
  } catch (const InvalidArgument& error) {
    throw InvalidArgument("cannot read the key file " + path.string() + ": " + error.what());
  }
}

std::string PoolKeys::body() const {
  const auto line = [](std::string_view field, const Credentials& secret) {
    return fmt::format("{} {:02x}\n", field, fmt::join(secret.key, ""));
  };
  std::string text = fmt::format("{}\nstep {}\n", kRotatedFileTag, step_);
  text += line("first", first_) + line("secret", newest_);
  if (old_) text += line(is_switched_ ? "old" : "old-in-use", *old_);
  for (const auto& [name, generations] : tenants_) {
    text += fmt::format("tenant {} {} {}\n", name, generations.oldest, generations.newest);
  }
  return text;
}

std::string PoolKeys::fingerprint() const { return newest_.fingerprint(body()); }

std::string PoolKeys::to_text() const {
  return step_ == 0 ? newest_.to_text() : fmt::format("{}check {}\n", body(), fingerprint());
}

void PoolKeys::replace(const std::filesystem::path& path) const {
  const Uncancellable uncancellable;
  const std::string failure = "cannot replace the key file " + path.string();
  const std::string text = to_text();
  if (text.size() > kMaxSecretFileBytes) throw InvalidArgument(failure + ": too many tenants");
  if (!std::filesystem::is_regular_file(path)) throw InvalidArgument(failure + ": not a file");
  const std::filesystem::path target = std::filesystem::canonical(path);
  const std::string draft = fmt::format("{}.{:x}", target.string(), random_id());
  const absl::Cleanup discard = [&] { ::unlink(draft.c_str()); };
  const FileDescriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  struct stat was{};
  if (!file || ::stat(target.c_str(), &was) != 0 ||
      ::fchown(file.get(), was.st_uid, was.st_gid) != 0 || !copy_access_list(target, file.get()) ||
      ::fchmod(file.get(), was.st_mode) != 0 ||
      ::write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(file.get()) != 0 || std::rename(draft.c_str(), target.c_str()) != 0) {
    throw_errno<InvalidArgument>(failure);
  }
  sync_key_file(target);
}

Generations PoolKeys::generations_of(std::string_view tenant) const {
  const auto found = tenants_.find(tenant);
  return found == tenants_.end() ? Generations{} : found->second;
}

std::vector<Credentials> PoolKeys::accepted(std::string_view tenant) const {
  if (is_outlived_) return {};
  std::vector<Credentials> secrets{newest_};
  if (old_) secrets.push_back(*old_);
  if (tenant.empty()) return secrets;
  const auto [oldest, newest] = generations_of(tenant);
  std::vector<Credentials> keys;
  for (const Credentials& secret : secrets) {
    keys.push_back(secret.for_holder(Identity::of_key(tenant), newest));
    if (oldest != newest) keys.push_back(secret.for_holder(Identity::of_key(tenant), oldest));
  }
  return keys;
}

bool PoolKeys::accepts(std::string_view tenant, std::string_view key_fingerprint) const {
  return std::ranges::any_of(accepted(tenant), [&](const Credentials& key) {
    return key.fingerprint() == key_fingerprint;
  });
}

Credentials PoolKeys::newest_key(std::string_view tenant) const {
  return newest_.for_holder(Identity::of_key(tenant), generations_of(tenant).newest);
}

Credentials PoolKeys::settled_key(std::string_view tenant) const {
  return in_use().for_holder(Identity::of_key(tenant), generations_of(tenant).oldest);
}

bool PoolKeys::is_rotating(std::string_view tenant) const {
  const Generations generations = generations_of(tenant);
  return tenant.empty() ? old_.has_value() : generations.oldest != generations.newest;
}

std::vector<std::string> PoolKeys::rotating() const {
  std::vector<std::string> names;
  if (old_) names.emplace_back();
  for (const auto& [name, generations] : tenants_) {
    if (is_rotating(name)) names.push_back(name);
  }
  return names;
}

PoolKeys PoolKeys::next_step() const {
  if (!newest_.identity.is_pool()) {
    throw InvalidArgument("this needs the pool's secret, not a tenant's key");
  }
  PoolKeys next = *this;
  ++next.step_;
  return next;
}

PoolKeys PoolKeys::rotated(const std::string& tenant) const {
  PoolKeys next = next_step();
  if (is_rotating(tenant)) {
    throw InvalidArgument(name_of_key(tenant) +
                          " is already being rotated: retire the old one first");
  }
  if (tenant.empty()) {
    next.old_ = newest_;
    next.newest_ = Credentials::generate_pool_secret();
  } else {
    newest_.for_holder(Identity::of_key(tenant));  // Refuses a bad name.
    ++next.tenants_[tenant].newest;
  }
  return next;
}

PoolKeys PoolKeys::switched() const {
  PoolKeys next = next_step();
  if (!old_) throw InvalidArgument("there is no new secret: run `farheap key rotate` first");
  if (is_switched_) {
    throw InvalidArgument("the new secret is already in use: `farheap key retire` comes next");
  }
  next.is_switched_ = true;
  return next;
}

PoolKeys PoolKeys::retired(const std::string& tenant) const {
  PoolKeys next = next_step();
  if (!is_rotating(tenant)) {
    throw InvalidArgument(name_of_key(tenant) + " is not being rotated, so there is no old one");
  }
  if (!tenant.empty()) {
    next.tenants_[tenant].oldest = generations_of(tenant).newest;
    return next;
  }
  if (!is_switched_) {
    throw InvalidArgument("the nodes still use the old secret: run `farheap key switch` first");
  }
  next.old_.reset();
  next.is_switched_ = false;
  return next;
}

KeyStep PoolKeys::describe() const {
  KeyStep step{.number = step_,
               .file = fingerprint(),
               .in_use = in_use().fingerprint(),
               .tenants = tenants_};
  for (const Credentials& secret : accepted({})) step.secrets.insert(secret.fingerprint());
  return step;
}

PoolKeys PoolKeys::following(const KeyStep& later) const {
  PoolKeys next = *this;
  next.tenants_ = later.tenants;
  if (old_ && !later.secrets.contains(old_->fingerprint())) next.old_.reset();
  next.is_outlived_ = !next.old_ && !later.secrets.contains(newest_.fingerprint());
  return next;
}

}  // namespace farheap::transport
