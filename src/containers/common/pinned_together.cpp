#include "containers/common/pinned_together.hpp"

#include <algorithm>
#include <optional>
#include <string>

#include "containers/common/bytes_of.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kTriesBeforeFetchingUnderPins = 8;

using PinPair = std::array<WritePin, 2>;
using HeadroomPair = std::array<std::optional<runtime::Headroom>, 2>;

// Callers that fetch under pins cannot deadlock: each saw that nobody held what it waits for.
WritePin try_pin_another(const NumberedObject& object, bool may_fetch) {
  const std::string_view key = bytes_of(object.number);
  if (may_fetch && !object.space->is_local(key)) return object.space->write(key);
  return unwrap(*object.space).try_write(key);
}

// Gathers what each needs to take the other's size.
bool try_prepare_swap(const std::array<NumberedObject, 2>& objects, PinPair& pins,
                      HeadroomPair& rooms) {
  for (const std::size_t i : {0, 1}) {
    runtime::Space& space = unwrap(*objects[i].space);
    const std::size_t bytes = pins[1 - i].view().size();
    if (!rooms[i] || rooms[i]->value_bytes() != bytes) {
      rooms[i].emplace(space, bytes_of(objects[i].number), bytes);
    }
    if (!space.try_prepare_resize(pins[i], *rooms[i])) return false;
  }
  return true;
}

void swap_prepared(PinPair& pins, HeadroomPair& rooms) {
  const std::size_t small = pins[0].view().size() < pins[1].view().size() ? 0 : 1;
  const std::size_t large = 1 - small;
  const std::string small_value(pins[small].view());
  unwrap(pins[small]).try_resize(pins[small], *rooms[small], pins[large].view());
  unwrap(pins[large]).try_resize(pins[large], *rooms[large], small_value);
}

}  // namespace

void pin_together(std::span<const NumberedObject> objects, std::span<WritePin> pins) {
  try_pin_together(objects, pins, /*may_fetch=*/true);
}

bool try_pin_together(std::span<const NumberedObject> objects, std::span<WritePin> pins,
                      bool may_fetch) {
  const auto is_wanted = [&](std::size_t i) {
    return objects[i].space != nullptr && (i == 0 || objects[i] != objects[i - 1]);
  };
  for (std::size_t awaited = 0, tries = 0; awaited != objects.size(); ++tries) {
    for (WritePin& pin : pins) pin.reset();
    const bool is_late = tries >= kTriesBeforeFetchingUnderPins;
    if (const auto& [space, number] = objects[awaited]; is_wanted(awaited)) {
      if (is_late && !may_fetch && !space->is_local(bytes_of(number))) return false;
      pins[awaited] = space->write(bytes_of(number));
    }
    for (awaited = 0; awaited != objects.size(); ++awaited) {
      if (!is_wanted(awaited) || pins[awaited].is_held()) continue;
      pins[awaited] = try_pin_another(objects[awaited], is_late && may_fetch);
      if (!pins[awaited].is_held()) break;
    }
  }
  return true;
}

bool try_swap_values(const std::array<NumberedObject, 2>& objects, std::size_t kept_bytes,
                     runtime::JointSave& joint,
                     FunctionRef<bool(const WritePin&, const WritePin&)> accepts,
                     FunctionRef<void(std::string_view)> moving) {
  HeadroomPair rooms;
  PinPair pins;
  bool same_size = false;
  while (true) {
    pin_together(objects, pins);
    if (!accepts(pins[0], pins[1])) return false;
    same_size = pins[0].view().size() == pins[1].view().size();
    const bool has_room = same_size || try_prepare_swap(objects, pins, rooms);
    if (has_room && joint.try_admit(pins)) break;
    pins = {};
    if (has_room) {
      for (std::optional<runtime::Headroom>& room : rooms) room.reset();
      joint.wait();
      continue;
    }
    for (std::optional<runtime::Headroom>& room : rooms) {
      if (room) room->wait();
    }
  }
  for (const WritePin& pin : pins) moving(pin.view().substr(kept_bytes));
  if (same_size) {
    std::ranges::swap_ranges(pins[0].bytes(), pins[1].bytes());
  } else {
    swap_prepared(pins, rooms);
  }
  std::ranges::swap_ranges(pins[0].bytes().first(kept_bytes), pins[1].bytes().first(kept_bytes));
  joint.save(pins);
  return true;
}

}  // namespace farheap::containers
