# Turbulence, settling and deposition are one step, in vectors
