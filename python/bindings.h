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

}  // namespace lomond
