// The Python module `lomond`. lomond.pyi declares the same names.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "lomond/strategy.h"

namespace lomond {

namespace py = pybind11;

// Python code can keep its `parameters` argument for longer than the Parameters exist.
struct ParametersHandle {
  const Parameters* parameters = nullptr;  // Null after the strategy's constructor.
};

void define_python_module(py::module_& module);

// The members of the enum.Enum class of a C++ enumeration, by value.
template <typename Enum>
inline std::vector<PyObject*> python_enum_members;

}  // namespace lomond

// Members of enum.Enum compare by identity, which is far faster than the comparison operator of py::enum_.
template <typename Enum>
struct pybind11::detail::type_caster<Enum, std::enable_if_t<std::is_enum_v<Enum>>> {
  PYBIND11_TYPE_CASTER(Enum, (const_name<std::is_same_v<Enum, lomond::Side>>("Side", "Enum")));

  bool load(handle source, bool /*convert*/) {
    const auto& members = lomond::python_enum_members<Enum>;
    const auto member = std::ranges::find(members, source.ptr());
    value = static_cast<Enum>(member - members.begin());
    return member != members.end();
  }
  static handle cast(Enum source, return_value_policy /*policy*/, handle /*parent*/) {
    return Py_NewRef(lomond::python_enum_members<Enum>.at(static_cast<std::size_t>(source)));
  }
};
