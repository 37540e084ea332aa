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
    : file_(std::move(secret_file)), of_file_(PoolKeys::load(file_)), latest_(of_file_.describe()) {
  apply_latest_step();
}

std::shared_ptr<const PoolKeys> Keyring::keys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

std::shared_ptr<void> Keyring::admit(KeyUser user, std::function<void(Cut)> cut) {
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
    } else if (request == "coordinators") {
      require_current_coordinators();
    } else if (request != "list") {
      report.error = KeyReport::kUnknownRequest;
    }
  } catch (const std::exception& error) {
    report.error = error.what();
  }
  const std::lock_guard lock(mutex_);
  report.step = of_file_.step();
  report.fingerprint = of_file_.fingerprint();
  for (const Admitted& admitted : admitted_) report.users.push_back(admitted.user);
  return report;
}

void Keyring::reload(std::string_view wanted_fingerprint) {
  if (!std::filesystem::is_regular_file(file_)) {
    const std::lock_guard lock(mutex_);
    if (of_file_.fingerprint() == wanted_fingerprint) return;
    throw InvalidArgument(file_.string() + " is not a file that it can read again");
  }
  const PoolKeys read = PoolKeys::load(file_);
  if (read.fingerprint() != wanted_fingerprint) {
    throw InvalidArgument(fmt::format("its {} is at step {}, and is not the same as your file",
                                      file_.string(), read.step()));
  }
  // The operator may now take the next step, so a power cut must not undo this one.
  sync_key_file(file_);
  const std::lock_guard lock(mutex_);
  if (of_file_.fingerprint() == wanted_fingerprint) return;
  if (read.step() <= of_file_.step()) {
    throw InvalidArgument("it has taken a later step than your file, and does not go back");
  }
  take_if_later(read);
}

std::optional<PoolKeys> Keyring::look_at_file() const {
  std::error_code error;
  if (!std::filesystem::is_regular_file(file_, error)) return std::nullopt;
  try {
    return PoolKeys::load(file_);
  } catch (const InvalidArgument&) {
    return std::nullopt;  // It may be half copied. A reload says so.
  }
}

void Keyring::catch_up_with_file() {
  const std::optional<PoolKeys> read = look_at_file();
  const std::lock_guard lock(mutex_);
  if (read) take_if_later(*read);
}

bool Keyring::lacks_secret_in_use() const {
  const std::lock_guard lock(mutex_);
  return !of_file_.accepts({}, latest_.in_use);
}

std::string Keyring::news() const {
  const std::lock_guard lock(mutex_);
  return news_;
}

void Keyring::hear(const KeyStep& step) {
  std::unique_lock lock(mutex_);
  const bool confirms = step.file == latest_.file && step.file != confirmed_file_;
  if (step.number <= latest_.number && !confirms) return;
  latest_ = step;
  confirmed_file_ = step.file;
  apply_latest_step();
  lock.unlock();
  const std::optional<PoolKeys> read = look_at_file();
  if (!read || read->fingerprint() != step.file) return;
  lock.lock();
  take_if_later(*read);
}

void Keyring::note_coordinator(const std::string& address, std::optional<std::uint64_t> step) {
  const std::lock_guard lock(mutex_);
  coordinators_steps_.erase(address);
  if (step) coordinators_steps_[address] = *step;
}

void Keyring::require_current_coordinators() const {
  const std::lock_guard lock(mutex_);
  for (const auto& [address, step] : coordinators_steps_) {
    if (step < of_file_.step())
      throw Error(fmt::format("its coordinator at {} is at step {}", address, step));
  }
}

void Keyring::take_if_later(const PoolKeys& read) {
  if (read.step() <= of_file_.step()) return;
  of_file_ = read;
  if (read.step() >= latest_.number) latest_ = read.describe();
  apply_latest_step();
}

void Keyring::apply_latest_step() {
  keys_ = std::make_shared<const PoolKeys>(of_file_.following(latest_));
  news_ = KeyNews{of_file_.step(), latest_, latest_.file == confirmed_file_}.to_text();
  for (const Admitted& admitted : admitted_) {
    if (!keys_->accepts(admitted.user.tenant, admitted.user.key)) admitted.cut(Cut::kRetired);
  }
}

void Keyring::cut_users_of(std::string_view key) {
  const std::lock_guard lock(mutex_);
  for (const Admitted& admitted : admitted_) {
    if (admitted.user.key == key) admitted.cut(Cut::kTrial);
  }
}

}  // namespace farheap::transport
