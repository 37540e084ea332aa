#include "transport/keyring.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "base/plain_text.hpp"
#include "farheap/errors.hpp"

namespace farheap::transport {

KeyReport KeyReport::parse(std::string_view text) {
  std::istringstream lines = plain_stream(std::string(text));
  KeyReport report;
  std::getline(lines, report.error) >> report.step >> report.fingerprint;
  for (KeyUser user; lines >> user.tenant >> user.key >> user.name >> user.address;) {
    user.tenant.pop_back();
    report.users.push_back(user);
  }
  return report;
}

std::string KeyReport::to_text() const {
  std::string text = error;
  std::ranges::replace(text, '\n', ' ');
  text += fmt::format("\n{} {}\n", step, fingerprint);
  for (const KeyUser& user : users) {
    text += fmt::format("{}: {} {} {}\n", user.tenant, user.key, user.name, user.address);
  }
  return text;
}

Keyring::Keyring(std::filesystem::path secret_file)
    : file_(std::move(secret_file)), keys_(std::make_shared<PoolKeys>(PoolKeys::load(file_))) {}

std::shared_ptr<const PoolKeys> Keyring::keys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

std::shared_ptr<void> Keyring::admit(KeyUser user, std::function<void()> cut) {
  std::unique_lock lock(mutex_);
  if (!keys_->accepts(user.tenant, user.key)) return nullptr;
  const auto entry = admitted_.insert(admitted_.end(), {std::move(user), std::move(cut)});
  lock.unlock();
  return {&*entry, [this, entry](void*) {
            const std::lock_guard leaving(mutex_);
            admitted_.erase(entry);
          }};
}

KeyReport Keyring::answer(std::string_view request) {
  const std::string_view argument = request.substr(request.find(' ') + 1);
  KeyReport report;
  try {
    if (request.starts_with("reload ")) {
      reload(argument);
    } else if (request.starts_with("cut ")) {
      cut_users_of(argument);
    } else if (request != "list") {
      report.error = "this release does not know the request";
    }
  } catch (const std::exception& error) {
    report.error = error.what();
  }
  const std::lock_guard lock(mutex_);
  report.step = keys_->step();
  report.fingerprint = keys_->fingerprint();
  for (const Admitted& admitted : admitted_) report.users.push_back(admitted.user);
  return report;
}

void Keyring::reload(std::string_view wanted_fingerprint) {
  if (!std::filesystem::is_regular_file(file_)) {
    if (keys()->fingerprint() == wanted_fingerprint) return;
    throw InvalidArgument(file_.string() + " is not a file that it can read again");
  }
  const auto read = std::make_shared<const PoolKeys>(PoolKeys::load(file_));
  if (read->fingerprint() != wanted_fingerprint) {
    throw InvalidArgument(fmt::format("its {} is at step {}, and is not the same as your file",
                                      file_.string(), read->step()));
  }
  // The operator may now take the next step, so a power cut must not undo this one.
  sync_key_file(file_);
  const std::lock_guard lock(mutex_);
  if (keys_->fingerprint() == wanted_fingerprint) return;
  if (read->step() <= keys_->step()) {
    throw InvalidArgument("it has taken a later step than your file, and does not go back");
  }
  keys_ = read;
  for (const Admitted& admitted : admitted_) {
    if (!keys_->accepts(admitted.user.tenant, admitted.user.key)) admitted.cut();
  }
}

void Keyring::cut_users_of(std::string_view key) {
  const std::lock_guard lock(mutex_);
  for (const Admitted& admitted : admitted_) {
    if (admitted.user.key == key) admitted.cut();
  }
}

}  // namespace farheap::transport
